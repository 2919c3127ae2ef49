# Some rare writes still differ from MySQL

- **Found by** an independent tester. These have since been [mended or chosen](rare-values-mended-or-chosen.md), and [others](listed-differences-were-silent.md) have been fixed.
- **Stored values of another zone.** MySQL computes one again for `SET a = a`, and for a joined `UPDATE` of a row named by its key. Varve keeps it. The reverse holds under a `BEFORE UPDATE` trigger that does not read it. Varve only approximates MySQL's choices here.
- **Wrong guess.** That MySQL computes it again in every joined `UPDATE`. It did so in one of seven that we tried, so that rule would have made more answers wrong.
- **A line break before digits.** MySQL reads `'\n12'` as the integer 0, though as the `DOUBLE` 12. Varve reads 12. To change that would part a query's cast from an index's, [as has happened before](an-index-changed-the-date-of-a-documents-number.md).
- **Mixed operands.** `IN` gives a `UNION` of numbers and text one type, where MySQL compares with each branch in its own. Each `WHEN` of a `CASE` has its own collation, where MySQL picks one for all. A `BLOB` generated from `t + 1` has the `TIME`'s places, and in MySQL six. No fix was tried for these.
