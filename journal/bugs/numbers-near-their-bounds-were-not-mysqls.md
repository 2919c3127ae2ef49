# Numbers near their bounds were not MySQL's

- **Found by** a review.
- **How it showed.** `CAST(1e19 AS UNSIGNED)`, such a `DOUBLE` in a `BIT(64)`, and 2^64-1 as a `TIME` had other values. `POW(2, 63) | 0` and a negative `YEAR(a) - YEAR(b)` gave no 1690.
- **Cause.** Varve computed what is natural. MySQL goes through a signed integer, and types `YEAR()` as unsigned.
- **Fix.** The same steps as MySQL's. A table's own expressions get no new error.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`.
- **Cost.** A difference of years that goes below zero now fails, in stored views too, as in MySQL 8.4 but not in MariaDB. Write `EXTRACT(YEAR FROM d)`.
- **Wrong guess.** That MySQL always clamps such a `DOUBLE`. It does so only for a literal or a column, and a tester showed that it then warns, which fails a strict write.
