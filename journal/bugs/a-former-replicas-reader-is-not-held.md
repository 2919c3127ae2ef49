# A former replica's reader was not held

An independent tester kept a transaction on a replica, with a retention of 10 s, and drained its node. Its read of a deleted large value got 50001. Two moves, to that node and away, did the same. No row was wrong.

- **Cause.** A closed standby's readers counted only while that node was the owner. Nothing told another owner of them.
- **Fix.** For as long as a snapshot outlasts its standby, the node keeps a stream to each owner, on which it only names the checkpoints that are being read. The messages are a standby's, so an owner of release 0.3.0 honours them too.
- **Test.** Three more cases of `TestCollectorSparesAReplicasReaderOrThatFailsCleanly`. The tester's two scripts, with real processes, pass too.
- **Cost.** Until that transaction ends, the owner goes on sending its log to the node, which discards it.
- **Wrong guesses.** Naming the checkpoints when a reader asks for the lease would have missed an idle transaction, which asks for nothing.
