# Views, triggers and procedures ran in their caller's `sql_mode` and collations

A strict trigger cut values short for a lenient client. A procedure that copied `CAST(s AS CHAR)` stored `?` for a latin1 client.
A procedure's `SET sql_mode` outlasted the `CALL`.

- **Cause.** The stored mode was used only for parsing, and no collation was stored.
- **Fix.** The catalog records the connection's collation and the database's, from the cluster version `StoredCollations` on. The binder
  uses the first inside a view. A running routine has its own `sql_mode` and `collation_connection`, which hide the session's and are part of a plan's key.
  Assigning to the session's variables and back would have let a replay, which restores first values, leave the routine's in the session.
- **Older code** has its mode, but no collation. It keeps its user's if that is one of utf8mb4, so that an upgrade changes no comparison, and otherwise
  takes the default, so that no character is lost. Making it again settles its collations.
- **Tests.** `sql/wire/testdata/storedsettings.txt`.
- **Damage.** A stored `?` or a shortened value cannot be told from a real one, so `varve check` cannot name it.

The first fix brought three faults of its own.

- Arguments were converted in the procedure's mode, so a lenient procedure cut short a strict caller's value. MySQL's manual, under `CREATE PROCEDURE`,
  has the mode change only after the parameters are assigned, and now it does.
- After `ALTER DATABASE ... COLLATE`, `mariadb-dump` stopped at the first trigger with status 2 and no message, since it looks up the old collation and the new,
  and lacks `utf8mb4_0900_ai_ci`. For those collations `SHOW CREATE` gives the present one, as it used to. The cost is that reloaded code's variables take
  the present collation. `information_schema` has the true one. The test is `TestShownCodeNeedsNoCollationThatADumpLacks`.
- The dump of code that was made under `SET NAMES binary` has `SET collation_connection = binary`, which did not parse.
