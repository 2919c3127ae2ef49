# A trigger could commit its client's transaction, and use its savepoints

`SET autocommit = 1` in a trigger committed. A procedure that a trigger called could roll back to the client's savepoint, or replace it.

Nothing checked the assignment, and there was one list of savepoints. The assignment is now error 1445, and each run of a trigger starts with an empty list, as in MySQL.

The tests are the scenarios on triggers in `internal/sql/wire/testdata/boundaries.txt`.
