# Writing the same large value again counted as a change

For a value over 64 KiB, an `UPDATE` that changed nothing reported a changed row and moved `ON UPDATE CURRENT_TIMESTAMP`.

- **Cause.** `row.Same` fetches no blob, so it found none the same as a copy of it.
- **Fix.** If nothing else in the row differs, and the lengths are equal, the bytes are compared.
- **Test.** The scenarios about it in `sql/wire/testdata/unchanged.txt`.
- **Cost.** Such an update reads the old value. If that is the same, it saves an upload.
