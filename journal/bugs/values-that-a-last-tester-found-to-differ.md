# Values that still differ from MySQL's in silence

- **Found by** an independent tester, beside MySQL 8.4 and release 0.3.0. **All but the first are open**, with cases in `rare-values-differ-from-mysql.txt`.
- **A new collation for a column whose index the same `ALTER` drops** recomputed stored values. That was our regression: MySQL goes by the new indexes, and now so does Varve. The case is in `as-in-mysql.txt`.
- **`TIME(dt) <= '09:00'` leaves out 09:00:00 if the expression has an index**, and so does a constant `CAST`. That is our regression too. MySQL compares text without the index and times with it, and the binder does not know which will be used.
  We kept the change, because undoing it makes the far commoner unindexed form differ again, and a refusal would stop what applications do. Through a view, that form still differs.
- **A `DATE` that a trigger or `INTO` assigns to an integer** lacks its six zeros, and **a derived table's `MAX` of an `ENUM`** is compared by position. Both get past refusals that look only at a statement's own columns.
- **`TEXT` to `BLOB`** recomputes another zone's stored values, which MySQL keeps.
