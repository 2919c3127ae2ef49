# Held replies undid a doubt about temporary tables

- **Found by** an independent tester, who tried 24 ways to commit.
- **How it showed.** A transaction that was sent in one packet got 50002, and committed. Its temporary table then lacked the changes, and gave no 1137.
- **Cause.** When held replies become errors, the session goes back to its state before them. The doubt is kept in that state.
- **Fix.** If the error is 50002, and going back has changed the tables, they are put in doubt. A first fix carried each doubt back by the table's ID, and a tester broke it with a function that made the table again.
- **Test.** `TestATransactionSentAheadLeavesItsTemporaryTablesInDoubt`.
- **Cost.** None.
