# DROP TEMPORARY TABLE committed, and ANALYZE, OPTIMIZE and FLUSH did not

A `ROLLBACK` after `DROP TEMPORARY TABLE IF EXISTS` undid nothing. A script that ran with autocommit off and ended with `ANALYZE TABLE` lost its rows.

The implicit commit followed from whether a statement defines something, which is not MySQL's list. `parse.Statement.Commits` now has that list. A node that forwards
such a statement and loses the owner reports the outcome as unknown.

The tests are in `internal/sql/wire/testdata/boundaries.txt`.

A node of an earlier build does not expect `ANALYZE`, `OPTIMIZE` or `FLUSH` to commit, so it would say 50001 if it lost the owner during one that did. The owner therefore
refuses them, with 1235, if such a node forwards them in a transaction that has written. The cluster version is `MaintenanceCommits`, and the test is `TestMaintenanceFromAnOlderNodeCommitsNoWrites`.
