# Moving in changed the literals of definitions

- **Found by** a review, and an independent tester.
- **How it showed.** An emoji in an `ENUM`, a default or a generated column became `?`. A latin1 table's check refused its own `'Köln'`. A `FLOAT` default of 16777216 became 16777200. A followed `_latin1'ü'` became `Ã¼`.
- **Cause.** `SHOW CREATE` is not exact, and was read on a connection that converts. A string with an introducer has bytes of its own, which must not be converted with its statement.
- **Fix.** One function reads every definition, as bytes. It selects doubtful defaults from a derived table. It finds a member's text by storing its number: in a recursive query in MariaDB, and in a temporary table in MySQL.
  What cannot be told is refused, as is any definition that is still not UTF-8.
- **Test.** `TestMovingInKeepsEveryByteOfADefinition`, `TestMovingInRefusesAQuestionMarkThatItCannotTell`.
- **Cost.** A `?` among the members of a utf8mb4 column of MySQL's needs the privilege `CREATE TEMPORARY TABLES`.
- **Wrong guesses.** We had thought that `DEFAULT(c)` of a `NOT NULL` column needs a row in its table. We hoped to use the recursive query in MySQL too, but there it turns an `ENUM` into text.
