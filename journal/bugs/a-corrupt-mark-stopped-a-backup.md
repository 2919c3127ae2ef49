# A corrupt mark stopped a backup to a directory

An independent tester flipped a bit in `backup/mark/`, which only tells one directory from another. `backup --all` then failed for every database.

- **Cause.** Every answer carries the mark, and its error failed the call.
- **Fix.** A mark that cannot be decoded stands for itself by the hash of its bytes, which is the same on every node that shares the directory.
- **Test.** `TestACorruptMarkStopsNoBackup`.
- **Cost.** A run during which the damage happens sees two marks, and stops as if there were two directories. The next run works.
- **Wrong at first.** Waiting for the read to give up made each call take 4 s.
