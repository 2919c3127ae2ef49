# The feed refused to widen a `DOUBLE`

- **Found by** an independent tester.
- **How it showed.** With the feed on, `DOUBLE(8,2)` to `DOUBLE(10,2)`, or to `UNSIGNED`, gave 1235.
- **Cause.** MySQL does not round a float that is given places, and Varve does. The refusal covered every change of bounds.
- **Fix.** More digits before the point need no conversion at all, and bounds without places round nothing.
- **Test.** `TestFeedTellsAReplicaAllThatItNeeds`.
- **Cost.** None.
