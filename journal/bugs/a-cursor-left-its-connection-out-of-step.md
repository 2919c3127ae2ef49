# A prepared statement that asked for a cursor got no rows, and left its connection out of step

MariaDB's C library failed with 2014, as in Ruby's `execute(stream: true)`, and so did the next statement.

- **Cause.** Varve declined the cursor and sent all the rows at once, which that library does not cope with.
- **Fix.** The statement runs to its end, and its rows are kept for `COM_STMT_FETCH`. A `CALL` still sends its results at once.
- **Cost.** The first row comes only when the last has been found. Rows beyond 16 KiB go to a spill file, and count against `--spill-size`.
- **Test.** `TestCursors`.

A connection's cursors share one file, which at first was freed only when all had closed. One cursor that was never read to its end kept the rows of every later one,
until the database had no room left to spill. The file is now freed, or copied, once most of it is of no use. The test is `TestAnOpenCursorKeepsNoDiskForClosedOnes`.
