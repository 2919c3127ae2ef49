# Text became another `TIME` on a replica

- **Found by** an independent tester.
- **How it showed.** `'2020-01-01 23:59:59.9999999'` was `00:00:00` in Varve, and `24:00:00` in MySQL, in any conversion.
- **Cause.** Varve rounded before it dropped the date. Without a date MySQL rounds by the last digit, and not the seventh.
- **Fix.** Varve does as MySQL does.
- **Test.** `TestFeedTellsAReplicaAllThatItNeeds`.
- **Cost.** One more match for each text that is read as a time.
