# A large cascade at the source ended a move

- **Found by** an independent tester.
- **How it showed.** The deletion of one parent with 160,000 children of 1 KB stopped the import for good, with 50005.
- **Cause.** The log has only the parent, and the importer could split only what was logged.
- **Fix.** A step that is too large is repeated with the verb `advance`, which makes cascades from their leaves upward, and commits after 16 MiB. The position counts the rows that are left of the event, since a repeated `id = id - 1` would move children twice.
- **Test.** `TestMovingInSplitsACascadeThatNoCommitHolds`.
- **Cost.** One wasted attempt. Readers see such a cascade in parts. It needs `varve upgrade`.
- **Not chosen.** To copy the children again would, for a table of accounts, copy everything.
