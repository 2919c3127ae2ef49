# A temporary table could not return to the previous release

- **Found by** an independent tester, before the release.
- **How it showed.** During a roll, a temporary table with a stored generated column gave 1235 once its database had moved to a node of 0.3.0.
- **Cause.** A temporary table was always stamped with the newest expression version. That was right while such tables needed a finalised upgrade, and I missed it when I raised the version.
- **Fix.** It gets the stamp that the previous release knows.
- **Test.** `TestUpgradeLetsATemporaryTableMoveToThePreviousRelease`.
- **Cost.** Its indexes on expressions serve queries only if those are known to be unchanged.
