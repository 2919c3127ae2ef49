# Testers' leads on conversions were real

- **Found by** independent testers, who had seen each once.
- **How it showed.** An `ENUM` in a `UNION` with NULL sorted as text. `ALTER TABLE` cut a `FLOAT` for a `YEAR` or a `BIT`. `CAST(AVG(n) AS SIGNED)` took 2.5 to 3. `EXECUTE` gave a variable the collation of a later `SET NAMES`. A `CALL`, and an `INSERT ... SELECT` that only updated, reported an insert ID.
- **Cause.** MySQL has a rule of its own for each.
- **Fix.** The same rules.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`, and `TestOnlyAnInsertReportsAnID`.
- **Cost.** None. Not copied: MySQL adds six zeros to a `DATE` column, but not to a literal, on its way to an integer. The orders of `latin7` and `swe7` differed only for a byte that is no character.
