# A note, or another statement's warning, set off a `SQLWARNING` handler

With `EXIT HANDLER FOR SQLEXCEPTION, SQLWARNING ROLLBACK`, a `DROP TABLE IF EXISTS` ended a procedure, and the `CALL` succeeded without its writes.

- **Cause.** Warnings piled up through a whole `CALL`. If their number had grown, the latest was raised as 01000, whatever its level, state or origin.
- **Fix.** As in MySQL, each statement of a routine begins with no warnings, a handler takes away those that it was run for, and a trigger that succeeds leaves none.
  The last of a statement's warnings that has a handler is raised, with its own level and SQLSTATE.
- **Cost.** `SHOW WARNINGS` after a `CALL` has only those of its last statement, and a write no longer shows those of its triggers.
- **Tests.** `sql/wire/testdata/handlers.txt`.

The first fix cleared the conditions before a handler ran, so `SHOW WARNINGS` in it showed nothing, and that is what stands in for `GET DIAGNOSTICS`.
A handler now begins with its conditions, an error included, and may be just a `SHOW`. That fix also missed the warnings of `IF`, loops, `DEFAULT`,
`OPEN` and `FETCH`, and lost the SQLSTATE of a warning that a called procedure had signalled. The same file tests these.
