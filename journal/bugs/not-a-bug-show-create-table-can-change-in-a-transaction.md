# Not a bug: `SHOW CREATE TABLE` can change within a transaction that uses no tables

An independent tester saw two definitions of one table in a transaction that had no current database and had used no rows, and asked whether that breaks promise 16.

It is as designed. A transaction covers the schema of the database whose tables it uses, and checks the current one's too. Checking every other would fail listings whenever any tenant changed a table.
MySQL 8.4 showed both definitions in all 16 of the tester's cases, and Varve in six. Nothing was changed.
