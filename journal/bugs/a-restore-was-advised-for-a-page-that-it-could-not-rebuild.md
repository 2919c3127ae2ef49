# A restore was advised for a page that it could not rebuild

An independent tester corrupted a page of an imported table. Error 50007 advised a restore, which succeeded, and whose copy gave the same error and advice.

Imports and long jobs write pages that are in no log, so a restore cannot start before one. The store then has those bytes only once, and no restore can bring them back without storing every import twice. The error now asks the history whether a restore can avoid the pack, and otherwise names a backup. That covers pages older than the retention too.

**No restore can cure an imported page.** Take two imports that differ in one row, and lose the pack that holds it. What is left has that page's checksum and bounds, but not its rows. No wait and no other node can supply them.
A mirror of every imported pack would, at twice the storage and upload of each import and index build. That was not built: a backup is such a second copy, and outlasts the store too. Nor is the restore refused, since it still serves every other table.

The refusal to go back past an import is wider than that argument. It also covers older pages that did come from the log. To rebuild those alone, a restore would have to replay one span of keys, which was not built. Their error names the backup too.

Tests: `TestARestoreIsAdvisedOnlyIfItCanRebuildThePage`, and `TestTheCureThatIsNamedForAnImportedTableWorks`, which is the tester's case on real processes, and follows the advice until the rows are back.
