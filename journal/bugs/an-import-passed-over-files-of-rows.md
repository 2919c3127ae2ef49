# An import passed over files of rows

Dumpling's directory has mydumper's layout, with the rows in `.csv` files. The import read only `.sql` files, reported 0 rows, and with `--replace` dropped the database that had them.

**Cause.** The import picked out the files that it knew. Only the counts in `metadata` would have shown the loss, and Dumpling writes none. Subdirectories, other extensions and other compressors were passed over in the same way.

**Fix.** The list is now of what may be passed over: checksums, logs and the like. Any other file is loaded, or fails the import, on a disk or in a store.
The delimited files of Dumpling, mydumper and `mysqldump --tab` are loaded. One that no statement or schema accounts for is an error.

**Test.** `TestADirectoryWithAFileThatIsNotLoadedReplacesNothing` and `TestRowsThatADirectoryKeepsAsTextAreLoaded`.

**Not checked.** Real directories of `mysqldump --tab` and `mariadb-dump --tab` were loaded. Those of Dumpling and of mydumper's `--load-data` were written by hand, since neither program was at hand.
