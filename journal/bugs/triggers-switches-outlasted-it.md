# A trigger's foreign_key_checks = 0 outlasted it

A review found that after such a trigger, the client's next `INSERT` stored an orphan. Of what a routine set, only `sql_mode`, the collation and `sql_select_limit` were put back.

MySQL 8.4, when tried, also puts back `character_set_client` after any routine, and the on-off switches after a trigger or a function. Package `variable` now lists both kinds, and keeps the caller's value when one is first set.
The wrong guess was to restore every variable: in MySQL a trigger's `time_zone` lasts, and so does a procedure's `foreign_key_checks`.

It costs a small allocation for each call. Test: the last scenario of `sql/wire/testdata/storedsettings.txt`.
