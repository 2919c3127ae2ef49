# `LOCK TABLES` left out the tables that it implies

- **Found by** an independent tester.
- **How it showed.** Others saw a trigger's total half updated, and changed the table of a function behind a locked view. A foreign key's check read a parent that was locked for `WRITE`, and gave a false 1452. A table lost its lock when it was renamed.
- **Cause.** A lock had only the names in its statement and in its views' `FROM` clauses. A foreign key's search made no use of the other table.
- **Fix.** A lock takes all that it can reach through views, triggers, routines and foreign keys, and follows a rename. That is worked out again once it is granted. A foreign key's search uses the table that it reads.
- **Test.** The scenarios of `locks.txt`.
- **Cost.** A transaction that checks a foreign key notes one more table. Every table that an `UPDATE` of stored code joins is locked for `WRITE`.
