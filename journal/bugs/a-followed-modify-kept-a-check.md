# MariaDB's followed `MODIFY` kept the column's old check

- **Found by** an independent tester.
- **How it showed.** After `MODIFY qty INT CHECK (qty < 100)`, Varve still had `qty < 10`, and refused valid rows. So it did when a `JSON` became a `LONGTEXT`.
- **Cause.** In MariaDB a check that is declared with a column belongs to it. In Varve, as in MySQL, it belongs to the table.
- **Fix.** The importer gives each check of a table MariaDB's name. Any other is a column's, and is dropped when that column is dropped or defined anew.
  `JSON` and `utf8mb4` in MariaDB's parameters and variables now keep their meaning too.
- **Test.** `TestMovingInFollowsMariaDBsChecksAndTypes`.
- **Cost.** A check that reads only other columns than its own is given to the wrong one. The cutover then fails, and names it.
