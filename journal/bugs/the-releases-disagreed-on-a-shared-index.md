# Two releases shared an index on an expression that they compute differently

During an upgrade from 0.1.0, an index on a generated `CHAR` missed rows and took duplicates. So did one on the text of a product that is zero.

- **Cause.** The allow-list took `CHAR` for any other text, though 0.1.0 keeps its trailing spaces, and let a computed decimal become text, though 0.1.0 can print `-0.00`.
- **Fix.** Both are off the list, and so is a comparison of columns that have different collations. Such a table is refused until it is rebuilt.
- **Tests.** `TestTablesOnWhichTheReleasesDisagreeAreNotShared`. `TestUpgradeMixesNoAnswers` now expects `CONCAT(n * 2)` to be refused; its samples had no such zero.
