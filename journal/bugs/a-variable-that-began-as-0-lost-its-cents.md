# A variable that a derived table set to 0 was rounded whenever it was read

A running total of 1.50 and 2.25 came to 4.25.

- **Cause.** A read took the type of the assignment that had been bound before it, and knew nothing of those after it.
- **Fix.** If a later assignment does not fit that type, the statement is bound again with one that holds them all. A variable that an earlier `SET` made an integer is still read as one, as in MariaDB.
- **Test.** The scenarios about it in `sql/wire/testdata/uservariables.txt`.
- **Cost.** Such a statement is bound twice, or a few times if one variable feeds another.
