# A view that had been written out was ambiguous after a rollback

- **Found by** an independent tester.
- **How it showed.** `SELECT id x FROM l JOIN r USING (id) ORDER BY id` was a view of 0.3.0. After a roll, an `ADD COLUMN` and a rollback, it gave 1052.
- **Cause.** Our own regression. A view's names are written out before its tables change. That turned `USING` into `ON`, but left the key of `ORDER BY` bare, since this release finds it among the selected columns. Release 0.3.0 does not look past the alias.
- **Fix.** Such a key is written as the item's position. The tester's script, with five more shapes, then found no view changed by a rollback.
- **Test.** `TestAViewIsOrderedByAPositionWhereANameWouldBeAmbiguous`.
- **Cost.** None.
