# An unnamed index got another name than in MySQL

- **Found by** an independent tester.
- **How it showed.** After `FOREIGN KEY (b)`, `ADD INDEX (b, a)` and `ADD INDEX (b)`, a followed `DROP INDEX b_2` dropped the wrong index. A replica of the feed would have too.
- **Cause.** Varve named an index before the one that it superseded had gone, and named those of foreign keys last.
- **Fix.** Names are given at the end of the statement, in the order of its clauses. Random definitions, run beside MySQL 8.4, gave three more rules: any expression makes it `functional_index`,
  a second foreign key on the same columns renames the first's index, and the primary key's columns do not count as the end of a child's index.
- **Test.** `TestMovingInGivesDDLTheSourcesMeaning`.
- **Cost.** A copied table's indexes all count as declared, since the source does not show which it made for a foreign key. So a followed `DROP INDEX` can still differ there. The cutover then fails, and names the index.
