# A procedure ignored READ ONLY and AND CHAIN

A write after a procedure's `START TRANSACTION READ ONLY` was accepted, and one after `COMMIT AND CHAIN` could not be rolled back. Its `SET TRANSACTION` changed the whole session.

The library's parser drops the options, and a procedure had its own code for beginning and ending. Such statements are now parsed by themselves, and run by the code that runs a client's.

The tests are in `internal/sql/wire/testdata/boundaries.txt`.
