# A `DELETE` of a parent and its child ended a move

- **Found by** an independent tester.
- **How it showed.** `DELETE o, i FROM orders o JOIN items i` stopped the import for good, with 1032.
- **Cause.** The source logs the children after their parent, whose cascade has by then deleted them in Varve.
- **Fix.** The deletion of a missing row is passed over if the row's cascading parent is missing too.
- **Test.** `TestMovingInGivesDDLTheSourcesMeaning`.
- **Cost.** None.
