# Code of release 0.1.0 failed in a copy whose source had lost its name

- **Found by** a review.
- **How it showed.** If the source had been dropped or renamed before `varve upgrade`, a procedure that had its name went on giving 1044 in the copy.
- **Cause.** The upgrade takes a name out of a copy's code only if the source has the same code. It looked only at live sources, under their present names.
- **Fix.** It also tries the source's former names, and reads a dropped source, for as long as the cluster keeps those.
- **Test.** `TestOlderCodeWorksInACopyWhoseSourceHasLostItsName`.
- **What cannot be told.** Once the source or its code is gone, code that was copied looks just like code that was made in the copy, and meant the source. To take the name out could send its writes to another database in silence, so it keeps the error.
