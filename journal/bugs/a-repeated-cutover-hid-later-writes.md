# A repeated cutover hid later writes at the source

- **Found by** an independent tester.
- **How it showed.** A cutover was interrupted in an outage, and its last step committed afterwards. The source had taken writes again, and a second cutover reported success without them.
- **Cause.** The cutover ignored that it could not fence its own step. A repeat looked at nothing, and spoke as if it had opened the database.
- **Fix.** Such a cutover says that the database may open, and to keep the source read-only. A repeat, and the import as it ends, read the source's log after the cutover, and fail at a change that did not come from Varve's feed.
- **Test.** `TestMovingInSaysThatTheSourceWasWrittenAfterTheCutover`.
- **Cost.** A repeat takes up to 30 s. If the source does not answer it says so, and succeeds, since a source is meant to be retired.
