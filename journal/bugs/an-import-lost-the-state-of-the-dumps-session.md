# An import stored wrong values where a dump used its session's state

`LAST_INSERT_ID()` in a row gave 0, a variable from `SELECT ... INTO` gave NULL, and `SET @u = UUID()` gave each table another value.

Rows go to any of several connections, and each of those runs every `SET` for itself.

Values may now use only constants, variables from `SET`, and listed functions, and a `SET` only functions that always give the same result. The rest is refused by file and line.
A `SET` is read assignment by assignment, so no setting is dropped along with `autocommit`.

Tests: `TestWhatCouldDifferFromOneSessionIsRefused` and `TestValuesMayBeComputedFromConstants`.

Cost: such scripts need a client.
