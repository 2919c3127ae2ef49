# A note, or another statement's warning, set off a `SQLWARNING` handler

With `EXIT HANDLER FOR SQLEXCEPTION, SQLWARNING ROLLBACK`, a `DROP TABLE IF EXISTS` ended a procedure, and the `CALL` succeeded without its writes.

- **Cause.** Warnings piled up through a whole `CALL`. If their number had grown, the latest was raised as 01000, whatever its level, state or origin.
- **Fix.** As in MySQL, each statement of a routine begins with no warnings, a handler takes away those that it was run for, and a trigger that succeeds leaves none.
  The last of a statement's warnings that has a handler is raised, with its own level and SQLSTATE.
- **Cost.** `SHOW WARNINGS` after a `CALL` has only those of its last statement, and a write no longer shows those of its triggers.
- **Tests.** `sql/wire/testdata/handlers.txt`.
