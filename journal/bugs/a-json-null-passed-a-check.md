# A JSON null passed a `CHECK` that compared it with numbers

- **Found by** an independent tester.
- **How it showed.** `CHECK (j->'$.a' BETWEEN 0 AND 5)` accepted `{"a": null}`, where MySQL gives 3819. Elsewhere an empty JSON string got a needless 3156.
- **Cause.** A table's expressions gave no warning for such a document, so that old rows could still be updated.
- **Fix.** They warn, and a bad value in a check gives 3819. It counts only if the check reads a changed column, and stops no rebuild of an index.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`, and `TestARowWithADocumentThatIsNoNumberSurvivesAnUpgrade`.
- **Cost.** Such inserts used to succeed, and other bad values in a check had their own codes.
