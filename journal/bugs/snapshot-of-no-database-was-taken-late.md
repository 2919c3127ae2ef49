# WITH CONSISTENT SNAPSHOT took no snapshot without a current database

An independent tester found that most dumps by `mydumper --lock-all-tables` had half a transaction. Its workers connect with no database, and ask for their snapshots while another connection holds `LOCK TABLES`.
Each snapshot was in fact taken at its first read, after the unlock.

The session now notes the time, and the first database that it reads is read as it was then. The record of recent commits has when each was appended, and the memtables have the older state.
If a checkpoint or a move has come in between, the read gets 50001, with the advice to say `USE` first. `mysqldump` keeps the moment of its first database.

Between nodes the time travels as an age, so clocks need not agree, and no acknowledged commit is missed. The message's own time makes it a little late. So a forwarded read also gets 50001 if it would show a commit that followed an unlock within the second before.

`AS OF` was rejected: it replays the log, needs wider grants, and serves only four times of a database at once.

It costs each commit one reading of the clock, and a flag in forwarded state, under cluster version 58.
Tests: `sql/session` TestASnapshotOfNoDatabaseIsOfTheTimeThatItWasAskedFor and TestAForwardedSnapshotOfNoDatabaseHasNothingFromAfterTheLock.
