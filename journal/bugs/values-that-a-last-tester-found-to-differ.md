# Values that still differ from MySQL's in silence

- **Found by** an independent tester, beside MySQL 8.4 and release 0.3.0. All but the first were left open, and have since been [mended or chosen](rare-values-mended-or-chosen.md).
- **A new collation for a column whose index the same `ALTER` drops** recomputed stored values. That was our regression: MySQL goes by the new indexes, and now so does Varve. The case is in `as-in-mysql.txt`.
- **A computed `TIME` beside `'hh:mm'`.** MySQL compares text, unless the expression has an index, and the binder does not know whether one will be used. [Our fix](listed-differences-were-silent.md) made an indexed `NOT BETWEEN` delete a row too many,
  and gave 1235 to a trigger with `NEW.tm > '8:00'`, which stopped its table's inserts after an upgrade. That is worse than reading the text as the time that it names, so **the fix was undone**.
- **`k NOT IN (2024, 99)` on an indexed `YEAR`** takes 1999, which MySQL and release 0.3.0 leave. That is our regression. Undoing it would make the unindexed form differ instead, so it stays.
- **A `DATE` that a trigger or `INTO` assigns to an integer** lacks its six zeros, and **a derived table's `MAX` of an `ENUM`** is compared by position. Both get past refusals that look only at a statement's own columns.
- **`TEXT` to `BLOB`** recomputes another zone's stored values, which MySQL keeps.
