# `DROP DEFAULT` left NULL as a default

After `ALTER COLUMN n DROP DEFAULT` on a column that may be NULL, an `INSERT` without it stored NULL. MySQL gives 1364.

**Found by** a review.

- **Cause.** The catalog could not tell a dropped default from none declared.
- **Fix.** A column has `noDefault`. Release 0.3.0 ignores it, and behaves as it did.
- **Test.** `sql/wire/testdata/stored-values.txt`.
- **Cost.** A default that an earlier release dropped is still NULL.
