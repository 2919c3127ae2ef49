# A followed `REFERENCES` made a foreign key that MySQL ignores

- **Found by** a review.
- **How it showed.** After `ADD p INT REFERENCES t (id) ON DELETE CASCADE` at MySQL 8.4, Varve deleted children that the source kept, and no cutover could pass.
- **Cause.** Varve obeys the clause, as MariaDB and MySQL 9 do.
- **Fix.** The importer leaves it out of an older MySQL's DDL. Likewise a `CAST(x AS CHAR)` names the character set of its connection, and MariaDB's `FOREIGN KEY name` names its constraint.
- **Test.** `TestMovingInGivesDDLTheSourcesMeaning`.
- **Cost.** None.
- **Wrong guesses.** The first version also named a `DROP FOREIGN KEY`, which stopped the import. A tester found that.
