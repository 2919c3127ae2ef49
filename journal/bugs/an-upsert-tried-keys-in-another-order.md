# An upsert tried unique keys in the order in which they were made

A row that collided with two others updated another of them than in MariaDB, and another again after a dump had been loaded.

- **Cause.** The writer went through the indexes as they are stored.
- **Fix.** It goes by `catalog.IndexRank`, as `SHOW CREATE TABLE` does.
- **Test.** The scenarios about it in `sql/wire/testdata/edges.txt`.
