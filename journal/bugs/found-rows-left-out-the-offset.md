# FOUND_ROWS() left out the rows that OFFSET skipped

After `LIMIT 2, 1` it was 1, and MySQL's manual says 3.

- **Cause.** The session counted the rows that it sent.
- **Fix.** The outermost limit reports the rows that it has seen.
- **Test.** The scenarios about it in `sql/wire/testdata/edges.txt`.
