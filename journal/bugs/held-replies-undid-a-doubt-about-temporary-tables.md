# Held replies undid a doubt about temporary tables

- **Found by** an independent tester, who tried 24 ways to commit.
- **How it showed.** A transaction that was sent in one packet got 50002, and committed. Its temporary table then lacked the changes, and gave no 1137.
- **Cause.** When held replies become errors, the session goes back to its state before them. The doubt is kept in that state.
- **Fix.** Every return to a saved state keeps the doubts.
- **Test.** `TestATransactionSentAheadLeavesItsTemporaryTablesInDoubt`. Its forwarded twin passed before the fix too, as it does not kill the owner.
- **Cost.** None.
