# A view or a routine that was read before any table could change within the transaction

An independent tester read a view of a constant as 10 and then, after another session had replaced it, as 20, and committed.

Until a transaction uses rows, it keeps a stamp of each schema that it has shown. That was done only for `information_schema` and for errors. It is now done for every statement that has read a schema.

It costs such a statement one more cached read. Tests: the last scenarios of `sql/wire/testdata/schemas.txt`.
