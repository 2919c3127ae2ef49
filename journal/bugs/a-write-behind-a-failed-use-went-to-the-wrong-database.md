# A write behind a failed `USE` went to the wrong database

- **Found by** an independent tester, with Node's MariaDB driver and `mysql --force`.
- **How it showed.** The store was out for 35 s. `USE b` got 50004, and the `INSERT` that was sent behind it committed in `a`. A forced load dropped one tenant's table, and put another's in its place.
- **Cause.** A failed `USE` left the session where it was, as in MySQL. But there no fault can fail one. Release 0.3.0 had the hole after 30 s of outage; witnesses opened it from the first second, on a lone node.
  The rule that nothing runs behind a failed opener covered only what opens a transaction.
- **Fix.** It now covers what prepares a session: `USE`, `SET`, `SELECT ... INTO`, `LOCK TABLES` and named locks. If a fault fails one, a command that was sent ahead is refused, and the connection is closed.
  After a `USE`, so is any write, until another `USE` succeeds. A mistake, such as an unknown name, leaves the session as in MySQL.
- **Tests.** `TestNothingRunsThatWasSentBehindASetupThatAFaultHasFailed` and `TestNothingIsWrittenBehindAUseThatAFaultHasFailed`. The tester's script now finds every table as it was.
- **Cost.** Such a client loses its connection.
- **Not taken.** Leaving the session with no database would have left a pool with a connection that gives 1046 for ever.

## Four more

A second independent tester showed the same behind a failed `PREPARE`, which kept the old statement, `CREATE TEMPORARY TABLE`, whose `DELETE` then emptied the real table, `:=`, and a `USE` in the unrun rest of a packet.
The rule now covers those, all DDL, and any packet that has an unrun rest. A `PREPARE` that a fault fails discards the old statement, as in MySQL. `TestAPrepareThatAFaultHasFailedDiscardsTheOldStatement` shows that.

That tester then found `DEALLOCATE`, `GET DIAGNOSTICS`, `LAST_INSERT_ID(n)` and a reset between the `USE` and the write, which are covered too. And a busy lock (1205, 3572) had become a reason to disconnect, though MySQL gives those errors. It no longer is.
