# CONVERT TO CHARACTER SET gave a TEXT too little room

A latin1 `TEXT` stayed a `TEXT` in utf8mb4, where MySQL makes it a `MEDIUMTEXT`.

- **Cause.** The library was given a number of characters, and took it for bytes.
- **Fix.** The number is multiplied by the longest character of the set. A column that is already too small needs a `MODIFY`.
- **Test.** The scenario about it in `sql/wire/testdata/alteredrows.txt`.
- **What remains.** `TEXT(n)` has the same fault: `TEXT(200)` in utf8mb4 becomes a `TINYTEXT`. MySQL's manual, under "String Data Type Syntax", counts n in
  characters, but three cases of go-mysql-server's engine tests expect bytes, and would have to be listed as that library's mistakes.
