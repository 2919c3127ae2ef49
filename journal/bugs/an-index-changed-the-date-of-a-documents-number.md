# An index changed the date of a document's number

- **Found by** an independent tester of the operator's tools, with a fuzzer that compares indexed and unindexed tables.
- **How it showed.** `CAST(j->'$.k' AS DATE)` of the number 20240229 is NULL, as in MySQL. Once that expression had an index, the same query gave a date.
- **Cause.** A correction had changed queries, but left tables computing what they may have stored. The optimiser still read the index's column in place of the query's expression.
- **Fix.** It no longer does that for an expression that reads a document as a date or a time.
- **Test.** `sql/wire/testdata/before-0.5.0/table-expressions.txt`.
- **Cost.** Such an index is not searched for its expression. One on `->>` still is, and so is a generated column that a query names.
- **Left open.** `CAST(j->'$.k' AS UNSIGNED)` differs likewise for a `DOUBLE` of 2^63 or more. The same cure would take the commonest index on a document out of use, and to refuse such values could stop the rebuild of an old table. It has since been [fixed](../rules-of-a-tables-expressions.md).
