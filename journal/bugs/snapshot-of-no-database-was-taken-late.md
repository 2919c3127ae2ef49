# WITH CONSISTENT SNAPSHOT took no snapshot without a current database

An independent tester found that most dumps by `mydumper --lock-all-tables` had half a transaction. Its workers connect with no database, and ask for their snapshots while another connection holds `LOCK TABLES`.
Each snapshot was in fact taken at its first read, after the unlock.

The session now notes the time, and the first database that it reads is read as it was then. The record of recent commits has when each was appended, and the memtables have the older state.
If a checkpoint or a move has come in between, the read gets 50001, with the advice to say `USE` first. `mysqldump` keeps the moment of its first database.

Between nodes the time travels as an age, so clocks need not agree, and no acknowledged commit is missed. The message's own time makes it late.
We first took that to be under a second, and guarded only the time after an unlock. Another tester dropped packets for a second, and got half a transaction again.
Now the statement lasts for 50 ms in a cluster, so that any moment in them is right. A ping before the age gives the owner a bound on the delay, with no clock. Beyond those 50 ms, a commit within the bound gives 50001.

The same tester moved a database to a node whose clock was 200 ms ahead, which took a later commit for an earlier one. A new owner now allows for both clocks' errors, so it gives 50001 unless the last commit was 4 s before the snapshot.

`AS OF` was rejected: it replays the log, needs wider grants, and serves only four times of a database at once.

It costs each commit one reading of the clock, and such a snapshot 50 ms and a round trip. The ping and a flag in forwarded state are under cluster version 58.
Tests: `sql/session` TestASnapshotOfNoDatabaseIsOfTheTimeThatItWasAskedFor and its neighbours, and `txn` TestANewOwnersClockDoesNotPutACommitBeforeASnapshot.
