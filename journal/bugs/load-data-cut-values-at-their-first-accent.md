# LOAD DATA cut each value of a latin1 file at its first accent

In a latin1 database, or with `CHARACTER SET binary` and a latin1 column, `café au lait` was stored as `caf`. `LOCAL` implies `IGNORE`, so the statement succeeded.

- **Cause.** Every field had the type of UTF-8 text, and there was no default for the file's character set.
- **Fix.** As in MySQL, the default is `character_set_database`, and a binary file is read in each column's own set. A variable has the file's set.
  A field for a text column that is no text in its set is error 1300, since the whole file is then in another encoding.
- **A trap.** `SET character_set_database` used to be ignored. `mysqlimport` sets it to `binary`, and without that a UTF-8 file in a latin1 database
  would now have been converted twice. So `LOAD DATA` obeys it, until the next `USE`. At first the choice outlived
  that, and garbled the files of the next database (`TestUseForgetsTheCharacterSetThatWasChosenForFiles`).
- **A sibling.** After `SET NAMES latin1` an accented parameter was taken for bytes, and outside strict mode a UTF-8 column cut it. It is now converted, like all text from such a client.
- **Tests.** `TestLoadDataReadsAFileInItsCharacterSet` and `TestALatin1ParameterIsNotCutAtItsFirstAccent`, in `sql/wire`.
- **Cost.** A UTF-8 file for a latin1 database needs `CHARACTER SET utf8mb4`, as it does in MySQL.
