# A dump with a hole was imported without its rows

- **Found by** an independent tester.
- **How it showed.** With one block of 4 KiB zeroed, 180 of 200 rows were imported, and the status was 0. A dump that had been saved with CR LF got a CR in each string that spans lines.
- **Cause.** The reader took any byte in a string or a comment. The `mysql` client refuses a zero, and drops that CR.
- **Fix.** A zero byte is refused. The CR is dropped if the last line between statements has one, so a trigger whose own text has CR LF keeps it. At first only the file's first line counted, and a second tester put a line with LF before it.
- **Test.** `TestADumpWithAHoleIsRefused` and `TestADumpThatWasSavedWithCRLFHasTheSameStrings`.
- **Cost.** A script for `mysql --binary-mode` must escape its zeros.
