# After an upgrade, `AS OF` could not read a table with generated columns

It gave 1235 for any time before the table's rebuild, and advised the rebuild that had been done.

- **Cause.** A past description was judged stale by the present cluster version, and the past cannot be rebuilt.
- **Fix.** The past's stored values are read as they are. Its indexes on virtual columns are hidden from the planner, if the releases may disagree on them.
- **Left as it was.** A copy that is restored to such a time must be rebuilt, by `varve upgrade` or by the statement in the error.
- **Test.** `TestThePastOfARebuiltTableCanBeRead`.
