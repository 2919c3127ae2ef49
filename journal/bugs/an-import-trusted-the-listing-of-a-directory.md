# An import trusted one listing of mydumper's directory

An independent tester imported a directory 7 s after its upload, from a store whose listings lagged by 10 s. The command reported 3,200 of 4,000 rows, and success. A half-copied local directory passed too.

**Cause.** The files of one listing were taken for the dump.

**Fix.** The directory must have a finished `metadata`, and every table, view and number of rows that is named there or in a table's own `-metadata` file. A file that is there twice, or under a name such as `.sql.part`, is refused.
mydumper 0.10 counts nothing, and no release lists its triggers. So a directory in a store is also listed until two listings 15 s apart agree, and every directory is listed again before the rename.

**Test.** `TestMydumpersDirectoryIsImportedOnlyIfItIsWhole` and `TestADirectoryIsListedUntilItStaysTheSame`. Only mydumper 0.10 was run; the later formats follow its published source.

**Cost.** 15 s or more for a directory in a store. A file that was never copied from a directory of mydumper 0.10 still leaves no trace.

**Wrong guesses.** To wait only while the newest listed object is young: a stale listing hides just the young ones.
