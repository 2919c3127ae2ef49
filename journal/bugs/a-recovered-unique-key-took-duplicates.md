# A recovered unique key took duplicates

- **Found by** an independent tester, who followed the runbook for a lost region with a backup of 0.3.0.
- **How it showed.** `UNIQUE KEY ((UPPER(name)))` took the same Georgian name twice.
- **Cause.** `UPPER` had been corrected, the index held the old answers, and nothing told the operator to run `varve upgrade` on a new cluster.
- **Fix.** The fix for [old unique indexes](an-old-unique-index-missed-a-duplicate.md) covers it: until such an index is rebuilt, a write reads the table for duplicates. The runbook now has the upgrade.
- **Test.** Those of that fix. The tester's script was run again.
