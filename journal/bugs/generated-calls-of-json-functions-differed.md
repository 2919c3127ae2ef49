# Generated calls of JSON functions differed from MySQL

- **Found by** a review, which saw that nobody had examined them.
- **How it showed.** `JSON_KEYS` and `JSON_SEARCH` found `$[0]` in what is no array. A document's number was read as a time, its date as a number, and its `1e20` as the integer -1. `REGEXP_SUBSTR` refused the position just after its text.
- **Cause.** These functions shared the rules of `JSON_EXTRACT`, and conversions read a document as its text.
- **Fix.** Each has MySQL's rule. A table still makes a date of such a number, since a tester showed that an upgrade would otherwise make it NULL.
- **Test.** `TestDocumentsAndWildcardsAreMySQLs` draws such calls from a grammar, and excuses one overflow of MySQL's.
- **Cost.** None. Of 25,000 other generated statements, those that still differ are errors on one side, such as `\b*` in MySQL, or the three things that the grammar names as left out.
