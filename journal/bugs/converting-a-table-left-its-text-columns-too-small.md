# Converting a table left its TEXT columns too small

`ALTER TABLE ... CONVERT TO CHARACTER SET utf8mb4` failed with 1406 on a latin1 `TEXT` that was nearly full of accented letters, and outside strict mode it cut the value.
No such value could be stored until a `TEXT` was measured in its own character set.

- **Cause.** The new type was meant to hold as many characters as the old one, but it was given a number of characters where it takes a number of bytes.
- **Fix.** As in MySQL, a `TEXT` becomes a `MEDIUMTEXT`, and so on, when the new set's characters are wider.
- **Test.** "a converted TEXT holds as many characters as before", in `sql/wire/testdata/values.txt`.
