# A followed `ALTER TABLE` ignored summer time

- **Found by** an independent tester.
- **How it showed.** A `TIMESTAMP` that became a `DATETIME` was an hour out in the rows of the other season.
- **Cause.** The log says `SYSTEM`, and the importer turned that into the offset of the moment.
- **Fix.** It asks the source for its offset at 16,000 instants from 1970 to 2038, and takes the zone that agrees best. For a zone of the IANA's that is the zone itself. If a made-up one converts some row otherwise, the cutover fails.
- **Test.** `TestMovingInFollowsTheSourcesSummerTime`.
- **Cost.** One query, at the first such DDL of a run.
