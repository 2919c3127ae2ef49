# Reading the file of a LOAD DATA

**The problem.** go-mysql-server cuts the file into lines before it looks at quotes. So a CSV field with a line
break in it became two rows, `""` stayed two quotes, and any field that spelt `NULL` became a NULL. None of this was
an error, since `LOCAL` implies `IGNORE`. Our tests had loaded only plain numbers and words.

To size it, we made 900 random files of up to 12 pieces (letters, `NULL`, quotes, escapes and terminators), and loaded
each in one of six formats into Varve and MariaDB. 168 gave different rows.

**Options.**

- *Rewrite the stream* into a form that the library reads rightly. Not tried: it has no spelling for the text `NULL`.
- *`encoding/csv`.* Not tried: it has no escapes, and no terminators of several characters.
- *A reader of our own*, in `sql/write/delimited.go`. We chose this.

**Result.** The first version differed on 36 of 900 new files. We had guessed that a terminator just before the end of
the file starts an empty field, and it does not; and had missed that a doubled quote is an escape even outside
quotes, if the two are the same character. With those mended, 2 of 900 differ. Both use `ESCAPED BY '"'` and end in a
closing quote with no line break after it. MariaDB then keeps the quotes, and we drop them, as on any other line.

**Also found.** The protocol library reports a connection that ends between two packets as the end of the file. A client
that died in a load therefore committed the rows so far, with the last line cut short. See `wholeFile` in package `server`.
