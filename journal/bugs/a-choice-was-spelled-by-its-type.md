# A choice was spelled by its type, and not by its result

- **Found by** a review, and for parameters by a tester.
- **How it showed.** `IF(c, price, 0)` showed `0.00`, `CONCAT(IFNULL(f, 0))` lost a `FLOAT`'s digits, and `HAVING x = 103000` missed an `IF` of a `TIME`. `NULLIF(?, a_datetime)`, text beside a `BIT`, and `LEFT(COALESCE(?, 'x'), 3)` of bytes changed what was sent.
- **Cause.** MySQL asks the chosen result for its text or its number. Varve converted every result to the common type first.
- **Fix.** `WithOwnPlaces` does as MySQL wherever no temporary table holds the value. An alias stands for its expression if the value would hide the number. Bytes that were sent stay bytes for the functions that count, and are text to all else.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`.
- **Cost.** None.
- **Wrong guess.** That only `DISTINCT` and windows use a temporary table. A tester found `GROUP_CONCAT`, `GROUP BY` and a sort of two tables spelled wrongly by the first fix.
