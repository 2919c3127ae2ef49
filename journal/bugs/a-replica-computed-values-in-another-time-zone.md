# A replica of the feed computed values in another time zone

- **Found by** an independent tester.
- **How it showed.** A stored `DATE(ts)` that was written at +09:00 was a day early on a MySQL replica. A check on such a column stopped it.
- **Cause.** A replica computes generated columns and checks again, in the zone of the last query that named one. The feed's rows named none.
- **Fix.** The note of such a row has its writer's zone, which the feed sends with a `SAVEPOINT`, so one transaction can have several. A cascade that would keep a value from another zone is refused.
- **Test.** `TestFeedTellsAReplicaAllThatItNeeds`, `TestFeedRefusesWhatAReplicaWouldComputeOtherwise`.
- **Cost.** One more event in such a commit, from cluster version 58.
- **Wrong guesses.** The report blamed a virtual column beside the stored one. Every stored column is computed again.
