# A CSV file was read by a wrong guess

- **Found by** an independent tester.
- **How it showed.** With no header, `Apfel;1,50` became `Apfel;1` and 50. `+1` was a position in an `ENUM`. Rarer: raw `BIT`s that look like digits, UTF-32, unmarked UTF-16, spaces beyond a column's length, a closing Ctrl-Z, a date with a negative time, and the year `0024`.
- **Cause.** A tie between separators went to the comma, and the other values reached the lenient conversions of the server.
- **Fix.** Each is refused with its cure. The Ctrl-Z is passed over.
- **Test.** `TestAFileWithNoHeaderIsReadInOneWayOrRefused` and `TestAValueIsKeptOrElseRefusedWithItsCure`.
- **Cost.** A file whose first line fits two separators needs `--separator`.
