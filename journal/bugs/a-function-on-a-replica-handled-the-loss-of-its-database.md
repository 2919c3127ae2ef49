# A function on a replica handled the loss of its database

- **Found by** an independent tester.
- **How it showed.** `SELECT SUM(n), SUM(balance(id))` on a replica gave 400 and 100, with no error, when the database was renamed or dropped meanwhile. The function returns 0 on any error.
- **Cause.** Each of a function's statements looks its database up by name. That gave a plain 1049, which the handler took. On the owner the database has closed, which fails the statement anyway.
- **Fix.** Inside a function or a trigger that error fails the whole statement.
- **Test.** `TestAFunctionOnAReplicaCannotHandleTheLossOfItsDatabase`.
- **Wrong guess.** That a replacement needed a check too. Its case passed without one, so the check went.
- **Cost.** None.
