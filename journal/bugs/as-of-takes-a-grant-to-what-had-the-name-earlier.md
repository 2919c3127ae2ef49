# AS OF took a grant to whatever had the name earlier

A view was narrowed to hide a column, and only then granted. The grantee read the hidden column with `AS OF`. A grant on a new table likewise read the table that had its name before a `RENAME`.

Today's grant was checked on the name, and then the old object was read. Now the resolver compares the old object with today's. If they differ, whoever chose the time
needs `SELECT` on the whole database. That holds for the tables under a view too. It is one more privilege in the plan, so it is checked like any other.

A table has no identity but that of the index which holds its rows. So the cost is that an account with a grant on one table cannot read it from before a `TRUNCATE`, a `DROP`, or an `ALTER` that rewrote it.
It can still read the earlier rows and columns of the same table, which is what `AS OF` is for.

Test: `sql/wire` asof.txt, "a grant on a name does not reach what had the name earlier".
