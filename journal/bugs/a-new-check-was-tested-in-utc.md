# A new CHECK on a TIMESTAMP was tested on old rows in UTC

At +05:00, `ADD CHECK` accepted a row that then could not be updated, and refused one that kept the check.

- **Cause.** The row was decoded once, with no zone, as index entries need it.
- **Fix.** Checks see the row in the statement's zone.
- **Test.** The scenarios about it in `sql/wire/testdata/alteredrows.txt`.
- **Cost.** A long job that validates a check is resumed only under the same time zone and `sql_mode`.
