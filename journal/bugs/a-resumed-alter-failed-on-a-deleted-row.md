# A resumed `ALTER TABLE` failed on a row that had been deleted

An independent tester interrupted `ADD UNIQUE`, deleted the duplicate, and ran it again. It gave 1062, for a value that only one row had.

A resumed job reads the checkpoint that it began with, which is older than the statement. Its failure is now never reported. The job is abandoned, and the statement starts again with a new one. A row that is still bad costs a second pass.

Test: `sql/storage` TestAResumedJobJudgesOnlyTheRowsThatAreThere.
