# An import called a built-in function in place of a stored one

- **Found by** an independent tester.
- **How it showed.** A trigger called the database's own `shop.uuid_to_bin(u)`. After `varve import` it called the built-in one, and stored other bytes.
- **Cause.** Imports took the database's name out of the text before the guard against such calls saw it. From MariaDB, which lacks that function, the call has no database at all.
- **Fix.** One function removes the name and guards the calls. An import refuses a function that a built-in one would hide. So does any `CREATE FUNCTION`, if MySQL 8.4 lacks the built-in one.
- **Test.** `TestMovingInListsEveryProblem`, and a scenario in `locks.txt`.
- **Cost.** Such a function must be renamed first, even if nothing calls it.
