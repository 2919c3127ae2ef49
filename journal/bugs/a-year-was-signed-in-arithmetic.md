# A `YEAR` was signed in arithmetic

`1 - year_column` was -2000, where MySQL gives 1690.

**Found by** a review.

- **Cause.** A `YEAR`, and a `BIT` of under 64 bits, were widened to a signed integer.
- **Fix.** They are unsigned, and the sweep's excuse is gone.
- **Test.** `sql/wire/testdata/stored-values.txt`.
- **Cost.** Such a statement now fails. A table's own expressions stay signed, or rows that have such a result could no longer be read. So does `YEAR()`.
