# A more patient node was taken for dead

An independent tester raised `--patience` to 5 s on one node of three, as a rolling change does. It lost its databases by failover three to six times in 40 s. Release 0.3.0 did the same.

**Cause.** A node paced its heartbeats by its own patience, and its peers judged them by theirs.

**Fix.** Heartbeats, and the pings of multiplexed connections, go at least every 200 ms, which is the default's pace.

**Test.** `TestAPatientNodeIsNotSilentToOneThatIsLessSo`.

**Cost.** More patience no longer means fewer heartbeats.
