# `information_schema` had two opinions of an accent

The table `café` met neither `table_name = 'cafe'` nor `<> 'cafe'`.

**Found by** a review.

- **Cause.** The index goes by a name's lower case, and the columns' collation ignored accents too.
- **Fix.** The columns have `utf8mb3_tolower_ci`, which yields to any other collation of its set.
- **Test.** `sql/wire/testdata/stored-values.txt`.
- **Cost.** `_` sorts before the letters there, as in MySQL.
