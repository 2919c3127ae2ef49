# A replay finds a row that was skipped (still open)

An independent tester found this. A worker's `SKIP LOCKED` passed a job that was being inserted. The producer committed, and also changed a row that the worker had read. The worker then got 1213, where MySQL commits. Neither change does that alone.

- **Cause.** The replay's scan finds the skipped row, and returns it in place of the one that was claimed. The bug came with the fix for [a producer's failed commit](a-long-job-failed-a-producers-commit.md).
- **Fix.** None has been tried. A replay could skip the keys that the first run skipped.
- **Test.** `replay-finds-a-skipped-row.txt`, in `test/knownbugs`.
