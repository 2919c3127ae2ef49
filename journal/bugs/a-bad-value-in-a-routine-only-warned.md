# A bad value in a routine only warned

A function divided by zero in `SELECT ... INTO` or in `IF`, and a strict `INSERT` stored its result. MySQL gives 1365.

**Found by** a review.

- **Cause.** Only `SET` and `RETURN` were strict.
- **Fix.** So is each item that `INTO` gives to a routine's variable, which is computed after the `LIMIT`. So is a condition, if a strict write or an assignment has called its routine.
- **Test.** `sql/wire/testdata/stored-values.txt`.
- **Cost.** Such routines and triggers now fail, as in MySQL.
- **Wrong guess.** That all of a `SELECT ... INTO` is strict. On the server its `WHERE` and its aggregates only warn.
