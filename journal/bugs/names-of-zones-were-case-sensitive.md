# The names of time zones were case-sensitive

`CONVERT_TZ(t, 'UTC', 'europe/london')` was NULL.

- **Cause.** Go finds a zone only by its exact name.
- **Fix.** A name is put in the case of the time zone database. `SET time_zone` keeps that spelling, since an older node that is sent the variable would take any other for UTC.
- **Tests.** `TestEveryZoneIsFoundInAnyCase`, and scenarios in `sql/wire/testdata/edges.txt`.
- **Cost.** A table that stores or indexes such a value is rebuilt by the upgrade: see `expr.Corrected`.
