# The computed columns of `CREATE TABLE ... SELECT` had no default

- **Found by** an independent tester of clients.
- **How it showed.** After `CREATE TABLE r SELECT id, 0.00 AS discount`, an `INSERT` that left out `discount` got 1364.
- **Cause.** MySQL gives an expression that is never NULL the zero of its type as a default. Varve gave none.
- **Fix.** Numbers, short strings and times now get it. Dates and `TEXT`s get none, as in MySQL.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`.
