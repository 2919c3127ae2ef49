# Two locking clauses were accepted, and locked nothing

- **Found by** a review.
- **How it showed.** `LOCK TABLES ... READ LOCAL` held off no writer, and nor did `FOR SHARE` in a `READ ONLY` transaction.
- **Cause.** Both read a snapshot, which takes no locks.
- **Fix.** `READ LOCAL` locks as `READ` does. Only a dump tool, which cannot tell, still gets just the snapshot. At its first `FOR SHARE` a read-only transaction is replayed as one that can lock.
- **Test.** The scenarios of `locks.txt`.
- **Cost.** `READ LOCAL` needs the privilege `LOCK TABLES`. That replay gives 1213 if earlier answers have changed, and 1235 on a replica or if it has read rows and cannot be replayed.
