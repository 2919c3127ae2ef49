# A `CALL` that returned rows lacked its closing OK

Node's mysql2 gave `[row, row]` in place of `[[row, row], status]`, so `results[0]` was one row and not all.

- **Cause.** The protocol library sends one result for a statement, and was given the procedure's last result set.
- **Fix.** Varve sends all the result sets of a `CALL`, and then an OK. The node that the client is connected to does this, so no message changes.
- **Test.** `TestACallEndsWithItsOwnResult`.
