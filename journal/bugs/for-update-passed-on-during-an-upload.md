# `FOR UPDATE` passed on during an upload

- **Found by** a review.
- **How it showed.** While a transaction waited to upload a large value, another could lock its row. The first heard of that only later, so work outside the database was unguarded.
- **Cause.** Giving way was the default, for the sake of [a full link](../full-link.md).
- **Fix.** Only a pipelined transaction gives way. Its operator has already agreed that `FOR UPDATE` is no mutex.
- **Test.** `TestByDefaultLocksLastUntilTheUploadEnds` and `TestAClientKeepsItsLockThroughAnUpload`.
- **Cost.** Those who want the row wait for the upload, or are shed. Not measured.
- **Wrong guesses.** A third value for `varve_keep_locks_during_uploads` would not have been understood by the previous release, to which sessions' variables travel.
