# UPDATE on everything let an account grant itself all privileges

An independent tester gave an application's account `SELECT, INSERT, UPDATE, DELETE ON *.*`. It could then run `GRANT ALL ON *.*` for itself, which MySQL 8.4 refuses. Release 0.3.0 did the same.

**Cause.** We had allowed it on purpose, since in MySQL such an account can edit `mysql.user`. Here those tables are read-only, so the allowance was the only way up.

**Fix.** The allowance is gone, for `ALTER USER` too.

**Test.** A scenario in `grants.txt`.

**Cost.** Such an account now needs `GRANT OPTION` or `CREATE USER`.

**Left as it is.** `ADMIN OPTION` works through a role that is not active. The account could activate that role, so it gains nothing.
