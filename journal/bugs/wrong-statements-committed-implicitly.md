# DROP TEMPORARY TABLE committed, and ANALYZE, OPTIMIZE and FLUSH did not

A `ROLLBACK` after `DROP TEMPORARY TABLE IF EXISTS` undid nothing. A script that ran with autocommit off and ended with `ANALYZE TABLE` lost its rows.

The implicit commit followed from whether a statement defines something, which is not MySQL's list. `parse.Statement.Commits` now has that list. A node that forwards
such a statement and loses the owner reports the outcome as unknown.

The tests are in `internal/sql/wire/testdata/boundaries.txt`.
