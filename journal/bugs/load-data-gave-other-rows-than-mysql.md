# LOAD DATA gave other rows than MySQL

A review found the differences listed in the manual. An independent tester showed that they lose rows: a quote in a surplus field left 1 of 3. The tester also found that `\N` in a `TIMESTAMP NOT NULL` was not the time of day, that `2024-03-04 5:06 PM` became 05:06, and that `TERMINATED BY 0x01` was a syntax error.

**Cause.** The reader followed MySQL's manual, and had never been compared with MySQL on files that nobody had thought of.

**Fix.** A seeded generator now gives files, clauses, values and column definitions to both. Besides the above, it showed that:

- a missing field gets its type's zero, and not its default;
- a trigger sees the zero of a column that has no default;
- a geometry has no zero, where Varve made up `POINT(0 0)`;
- `Z` after a time is not UTC, and `23:59:59.5` is the next `DATE`.

Where MySQL itself loses a line or garbles a value, Varve now refuses the file, since to copy MySQL there would take rows from programs that get them today.
One example is a header that ends in a quote under `ESCAPED BY '"'`, which hides the first row. Another is `20240304` before a stray CR, which becomes the zero date.

**Test.** The four tests whose names begin with `TestLoadData` in `internal/lab/differential`.

**Cost.** A regular expression for each time that is not in the usual form. Bytes that are no UTF-8 still load into a `BLOB` as they are, where MySQL wants `CHARACTER SET binary`.

**Wrong guesses.** That a few rules would give MySQL's reading of every malformed time. The generator found more than 200 texts that still differed, so only the forms that are known to agree are taken.
