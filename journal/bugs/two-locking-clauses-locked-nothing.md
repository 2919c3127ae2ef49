# Two locking clauses were accepted, and locked nothing

- **Found by** a review.
- **How it showed.** `LOCK TABLES ... READ LOCAL` held off no writer, and nor did `FOR SHARE` in a `READ ONLY` transaction.
- **Cause.** Both read a snapshot, which takes no locks.
- **Fix.** `READ LOCAL` locks as `READ` does. Only a dump tool, which cannot tell, still gets just the snapshot. That `FOR SHARE` gets 1235.
- **Test.** The scenarios of `locks.txt`.
- **Cost.** `READ LOCAL` needs the privilege `LOCK TABLES`, and a transaction that wants a shared lock must not say `READ ONLY`.
