# A transaction that had filled memory could not be rolled back

- **Found by** an independent tester. 0.3.0 has it.
- **How it showed.** Through a node that was not the owner, `ROLLBACK WORK`, `ROLLBACK TO` or a `ROLLBACK` with a comment got 3170 after an insert had. The next `BEGIN` committed the half that was written.
- **Cause.** A client's own node parses a short statement without asking for memory. The owner had a second path, which always asked.
- **Fix.** Both use one function, which spares any small tree. A long `/* */` comment no longer counts as tokens.
- **Test.** `TestAForwardedTransactionThatFillsMemoryCanBeRolledBack`.
- **Cost.** A statement of 1 to 8 KiB that has a comment is split into tokens once more.
