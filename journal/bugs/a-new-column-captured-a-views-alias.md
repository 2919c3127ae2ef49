# A new column captured a view's alias

- **Found by** a tester.
- **How it showed.** A view with `-v AS amount ... ORDER BY ABS(amount)` changed its rows when the table gained a column `amount`.
- **Cause.** Inside an expression a column comes before an alias, and the stored text kept the alias.
- **Fix.** The text has the alias's expression in its place.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`.
- **Cost.** An alias of an expression that has an effect, or one that a subquery uses, stays as it is written, as in MySQL.
- **Wrong guess.** That any alias could be written out. A tester's dumps then failed in MySQL, so one stays under `GROUP BY` or `DISTINCT`, after parentheses, and for a constant.
