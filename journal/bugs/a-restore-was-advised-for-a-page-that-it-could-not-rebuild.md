# A restore was advised for a page that it could not rebuild

An independent tester corrupted a page of an imported table. Error 50007 advised a restore, which succeeded, and whose copy gave the same error and advice.

Imports and long jobs write pages that are in no log, so a restore cannot start before one. The store then has those bytes only once, and no restore can bring them back without storing every import twice. The error now asks the history whether a restore can avoid the pack, and otherwise names a backup. That covers pages older than the retention too.

The tester's script looks for the old advice, so it now ends unsure.

Test: `engine/db` TestARestoreIsAdvisedOnlyIfItCanRebuildThePage.
