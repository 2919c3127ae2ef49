# A check did not name the times that an upgrade corrects

- **Found by** an independent tester.
- **How it showed.** A stored `DATE` was generated from the text `2024-02-29 23:59:59.900`. `varve check --deep` named nothing, and `varve upgrade` then changed it to 1 March, as MySQL has it.
- **Cause.** The check left out each column that might depend on the writer's zone, as any text may have an offset. The upgrade decides that for each row.
- **Fix.** In a table of an earlier release the check now decides it for each row too.
- **Test.** `TestACheckNamesATimeFromTextThatAnUpgradeWillCorrect`.
- **Cost.** The check computes those columns.
