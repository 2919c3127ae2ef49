# After 50002, a session showed what had not committed

An independent tester had a procedure copy another's order to a temporary table and a variable. The `CALL` got 50002, and both transactions were lost, but the copies could still be read.
A review had noted the reverse: a temporary table could lack the changes of a commit that did succeed.

The session was put back after every failed transaction but one of unknown outcome. It now always is: variables, `LAST_INSERT_ID()`, warnings and a procedure's prepared statements.
That would not do for temporary tables, which are wrong in one outcome whichever rows they keep. If the commit may have changed any, they all give 1137 until they are dropped. Dropping them unasked would uncover ordinary tables of the same names.

The cost: when an owner is lost in the middle of an autocommit write, the client's node cannot know what its triggers did, so the tables must be made again. The mark is an optional field, which 0.3.0 ignores.
The tester's script expects rows, so it now ends unsure, at that error.

Tests: `sql/wire` TestNothingThatMayBeWrongIsReadAfterAnUnknownOutcome, and `sql/session` TestATemporaryTableIsNotReadOnceItsCallIsLost.
