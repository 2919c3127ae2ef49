# A corrupt page of another index failed a job that was past its first batch

A leaf of one index went bad while the build of the next was paused. The resumed build failed with that corruption.

- **Cause.** A job goes around a corrupt page by clearing its target range, which puts the page in quarantine. It did so only before its first batch, when the whole range was empty.
- **Fix.** In any batch it clears the parts of the range that it has not written, and tries once more.
- **Wrong guess.** That it is enough to clear what follows the last key written. The build then succeeded, but a scan of the new index failed, since the corrupt leaf also covered the range before the index's first entry.
- **Test.** `TestAJobGoesAroundACorruptPageInALaterBatch`.
