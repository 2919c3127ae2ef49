# Updates of a row with no key stopped a replica

- **Found by** an independent tester.
- **How it showed.** One transaction set a value to 9, 10 and then 8, and the replica stopped with 1032.
- **Cause.** The feed put the updates of several statements in one event. Without a primary key, a replica looks for all the old rows of an event at once, and changes them in any order.
- **Fix.** An event ends before an update of one of its own new rows. If the table has a unique key, each update is an event. The note says so, from cluster version 58, since the offsets of older commits must not change.
- **Test.** `TestFeedTellsAReplicaAllThatItNeeds`.
- **Cost.** More events for such tables.
