# A JSON column took numbers and times

- **Found by** a review.
- **How it showed.** `INSERT INTO j VALUES (5)` succeeded, where MySQL gives 3140. An `ENUM`'s `'5'` became a string, a generated `TIMESTAMP` a `DATETIME`, and `JSON_TABLE` gave JSON's null for NULL.
- **Cause.** An assignment made a member of any value that was no string.
- **Fix.** It parses text, copies a document, and refuses all else. That also removed the tracking of [truth values](true-in-a-json-column-became-1.md) through queries. `BETWEEN` warns, with 3156, of a document that is no number.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`.
- **Cost.** Programs that relied on it must write `CAST(x AS JSON)`. A table's defaults and generated columns still take such values, so that old tables stay in use.
