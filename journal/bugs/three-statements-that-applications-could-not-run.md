# Three statements that applications could not run

- **Found by** Django's schema tests, Adminer, and other databases' bug reports.
- **A `DESC` index displaced a foreign key's own index,** and then could not be dropped (1553). Two functions each decided whether an index begins with a key's columns, and neither looked at the direction. One function now does, as MySQL does.
- **`SHOW PRIVILEGES` lacked MySQL's contexts,** such as "File access on server", so Adminer's page for an account failed. It now has MySQL's names and contexts.
- **A `WITH` inside a recursive common table expression got 1235.** The plan has no node above both the seed and the steps. The inner expressions see the same outer columns as the recursive one, so they are now defined beside it, and all its branches share them.
- **Tests.** `sql/wire/testdata/as-in-mysql.txt` and `TestShowPrivilegesHasMySQLsContexts`.
