# A dump's listing could still fail unnoticed

- **Found by** a review.
- **How it showed.** A listing that failed after its first rows, or for want of memory, or by a kill or a time limit, gave an error that the tools take for an empty list.
- **Cause.** Only a statement that had sent nothing was repeated, and only after a fault of the cluster or the store.
- **Fix.** Such a statement sends nothing until it is complete, so it can always be repeated. A shortage of memory is outwaited for a minute. Any other fault closes the connection, which the next table notices.
- **Test.** `TestADumpsLongListingOutlastsABrokenLink` and `TestADumpWhoseListingIsInterruptedIsDisconnected`.
- **Cost.** A listing is held in memory. In the last pass the tools notice no closed connection, with MySQL either.
