# A new column changed a view's meaning

- **Found by** an independent tester.
- **How it showed.** A view had `NOT EXISTS (SELECT 1 FROM blocked WHERE customer_id = id)`. Once `blocked` gained an `id`, it returned the blocked customer. A view with a join got 1052, and dumps then failed.
- **Cause.** A view is stored as text, and bound at each use. Only `*` was written out. The same held for `NATURAL JOIN`, `USING`, `TABLE t`, `DEFAULT(c)` and an alias in `GROUP BY`.
- **Fix.** The binder reports what each name meant (`bind.MeaningsOf`), and `ddl/viewnames.go` writes that into the text. An expression that is edited keeps its old text as its name.
  A view of an earlier release is rewritten in the same way, in the transaction of the first `ALTER`, `RENAME`, `DROP` or `CREATE OR REPLACE VIEW` that could affect it.
- **Tests.** `TestAViewKeepsItsMeaningWhenItsTablesGainColumns` has 28 queries, new and old, under four ways of changing a table. `TestAnEarlierViewKeepsItsMeaningWhenAViewUnderItIsReplaced`.
- **Cost.** Those statements scan the catalog once. `SHOW CREATE VIEW` shows the qualified text, as MySQL's does. A view has one more optional field, which 0.3.0 ignores.
- **Wrong guess.** I began by having `varve upgrade` rewrite old views. That comes too late for DDL during a roll, misses restores to earlier times, and fails on a read-only database.
- **A bug in the fix**, found by CI's promise check. The scan for old views committed its own transaction, which waited out a whole outage, whatever `varve_store_timeout` said. It is now aborted. `TestChangesOfNamesAndAccountsObeyTheStoreTimeout` shows it.
- **Three more.** CI found that a copy of a 0.1.0 database kept its source's name in a view, which is recognised by the source's text. A rewritten view now keeps that text (`TestEveryReleasesBucketMigratesWhole`).
  An independent tester found that MySQL refused a dump whose added alias was over 64 characters. Such an item is now `Name_exp_N`, as in MySQL (`TestALongExpressionInAViewGetsMySQLsName`).
  The same tester found that a column's alias inside `ORDER BY ABS(alias)` could still be captured. I had assumed that MySQL leaves it bare too.
- **And two more**, from independent testers. An old view that broke the `ONLY_FULL_GROUP_BY` of the altering session was taken for invalid, and skipped (`TestAnEarlierViewKeepsItsMeaningWhateverTheModeOfTheAlteration`). Two items could both become `Name_exp_1`; they now keep their long names.
- **Not covered.** An expression's alias inside a larger expression, or any alias in a subquery, stays a bare name; the tester saw MySQL change or fail there too. An older view's own long column name is kept, and MySQL then refuses its dump. DDL that an owner of 0.3.0 runs during a roll has that release's fault.
