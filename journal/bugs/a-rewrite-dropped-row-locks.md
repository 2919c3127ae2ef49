# A rewrite of a table dropped its FOR UPDATE locks

While one transaction held a row `FOR UPDATE`, `ALTER TABLE ... FORCE` finished, and a second transaction locked the same row.

**Cause.** A lock is on a key, and a rewrite gives the rows new keys. It stopped the table's writers, but never looked at the locks.

**Fix.** Before its last step a rewrite locks all the old keys, and keeps them until it commits. A long job waits only briefly each time, so that an idle holder does not stop the table.

**Test.** The two scenarios of a rewrite in `sql/wire/testdata/locks.txt`.

**Cost.** As in MySQL, a rewrite now waits for open transactions that have changed the table too, and others queue behind it meanwhile. Building an index does not.
