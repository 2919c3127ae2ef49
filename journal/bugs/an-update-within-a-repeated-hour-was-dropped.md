# An UPDATE from one pass of a repeated hour to the other was dropped

In a named zone, a `TIMESTAMP` could not be changed from the first 01:30 of a night to the second.

- **Cause.** `row.Same` compared what the clocks read.
- **Fix.** Readings that are known to be of different passes differ. One that names no pass, as a plain literal does, still equals either.
- **Test.** The scenarios about it in `sql/wire/testdata/unchanged.txt`.
