# A replica of the feed converted a column otherwise

- **Found by** an independent tester.
- **How it showed.** After `ALTER TABLE ... MODIFY`, a MySQL replica ran on with other values.
- **Cause.** The feed has only the statement. We ran all 600 pairs of 25 types beside MySQL 8.4: 39 differed in silence, and about 50 would stop a replica.
- **Fix.** A member that becomes `JSON`, and text that becomes `BIT`, are converted as in MySQL. With the feed on, the other kinds that differ are refused: most to or from `JSON`, from a float to what is no number, and between times and numbers.
- **Test.** `TestFeedTellsAReplicaAllThatItNeeds`, `TestFeedRefusesWhatAReplicaWouldComputeOtherwise`.
- **Cost.** Those take a new column and an `UPDATE`.
