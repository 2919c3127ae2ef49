# One corrupt database stopped the upgrade of all

An independent tester flipped a bit in one tenant's newest manifest. `varve upgrade` failed before it did anything, even with `--yes`.

- **Cause.** The plan reads every schema, and any error ended it. An error from another node had also lost its type.
- **Fix.** The plan lists corrupt databases. With `--yes` the command finalises, rebuilds the others, names the corrupt ones and exits with 1. Their tables are left as a restore to an earlier time leaves them, until it is run again.
  An answer between nodes now has an optional field for corruption, which older builds ignore.
- **Tests.** `TestACorruptDatabaseIsNamedAndHoldsUpNoUpgrade`, and `TestCorruptionIsStillThatOnTheOtherNode`.
