# A failed dump without comments was imported

An independent tester ran `mysqldump --skip-comments`, which stopped at a broken view. `varve import --replace` took the half dump, and the later tables were gone.

**Cause.** Only the opening and closing comments told the importer that a dump had ended.

**Fix.** Dumps also begin by saving settings in variables called `@OLD_...`, and end by restoring them. The first such variable must be read again. Only the first counts, since MariaDB saves and restores `@OLD_AUTOCOMMIT` around each table.

**Test.** `TestADumpWithoutCommentsMustRestoreItsSettings`.

**Cost.** A script that saves such a variable and never restores it needs a last line `-- Dump completed`. A dump made with `--compact` has neither mark: one that failed between two tables is byte for byte a whole dump of fewer tables, so no reader can tell.
