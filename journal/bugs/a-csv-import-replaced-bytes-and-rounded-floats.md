# A CSV import replaced bytes and rounded floats in silence

An independent tester found that undecodable bytes became U+FFFD under `--encoding` or UTF-16, that 19.49 became 19 in a `DOUBLE(10,0)`, and that the second header of two joined files became a row if a byte order mark came before it.

**Cause.** The library's decoders never fail. A scale of 0 was taken for no scale. And nothing asked whether a float has room for a number: 16777217 became 16777216 in a `FLOAT`.

**Fix.** Text with U+FFFD must encode back to the file's bytes. A number must come back from the nearest float with the digits that it was given. A line may not begin with a byte order mark.

**Test.** `TestBytesThatAreNoTextAreRefused`, `TestAValueIsKeptOrElseRefusedWithItsCure` and `TestAFileThatIsNotTheTablesIsRefused`.

**Cost.** A file with more digits than its `FLOAT` keeps now needs `--allow-warnings`.
