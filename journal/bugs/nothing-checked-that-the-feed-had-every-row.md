# Nothing checked that the feed had every changed row

- **Found by** a review.
- **How it showed.** It did not. A write and its note are separate calls, so one omission would have been a silent gap in a replica.
- **Cause.** The rule was kept by hand.
- **Fix.** With the feed on, a writer tells its transaction which table it changes. The commit fails if a row of that table is written, deleted or cleared with no note. Long jobs do not pass through a writer, and are still refused or announced one by one.
- **Test.** `TestAChangeThatLacksItsNoteDoesNotCommit`.
- **Cost.** With the feed on, one more search of the commit's writes for each note.
