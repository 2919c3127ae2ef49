# A planned move made an INSERT store the wrong LAST_INSERT_ID()

If a database moved between an autocommit statement's write and its commit, the statement started over and read the id that its own first run had drawn.
It also kept that run's `AUTO_INCREMENT` numbers for a later replay, though the database could give them out again.

A conflict put back one part of the session, and a move another. Both now rewind to one checkpoint, which covers variables and warnings too, so a statement that
assigns a variable no longer fails in a move. After an error that says that nothing was committed, the variables and `LAST_INSERT_ID()` are put back for the client's own retry.

The tests are in `internal/sql/wire/startover_test.go`. `TestScriptsWithEveryStatementRunAgain` also forces a start-over and a replay at each statement of most SQL scenarios.
Its first run found that `SHOW WARNINGS` could fail a replay with a needless 1213.
