# Every placeholder was described as bytes

mysql2 sends a number as a double unless its placeholder is described as an integer, so `nanos = nanos + ?` with 1 lost the last digits of 1800000000000000001.

**Found by** an independent tester.

- **Cause.** Placeholders had no types before they had values.
- **Fix.** Each is described by [its context](a-placeholder-had-the-type-that-it-was-sent-in.md), in `SET`, `DO` and `CALL` too. Between nodes the types travel as a result set ahead of the columns, which release 0.3.0 ignores.
- **Test.** `TestPlaceholdersAreDescribedByTheirContexts`, also through another node.
- **Cost.** None at execution.
