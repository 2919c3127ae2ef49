# A SET that failed kept the assignments before the bad one

`SET autocommit = 0, time_zone = 'nowhere'` gave an error and turned autocommit off, so the client's later writes were never committed.

Each value was checked only as it was assigned. Now the session's variables are put back after any failure, even that of the commit which `autocommit = 1` makes.
Global variables cannot be put back unseen, so they are checked first and assigned last.
Nor can `KILL QUERY` now fail a `SET` that has finished.

The tests are the scenarios on a `SET` that fails, in `internal/sql/wire/testdata/boundaries.txt`.
