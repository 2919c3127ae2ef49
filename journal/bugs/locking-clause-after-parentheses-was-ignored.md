# A locking clause after parentheses was ignored

An independent tester found that `(SELECT id FROM job ORDER BY id) LIMIT 1 FOR UPDATE SKIP LOCKED` gave two transactions the same job.
The parser makes a derived table of such a query, and a clause does not lock the tables of those.

The clause now goes to the last query block before it, through any parentheses and set operations. MySQL 8.4's table of locks shows that it does the same.

It costs nothing. Test: the last scenario of `sql/wire/testdata/intolocking.txt`.
