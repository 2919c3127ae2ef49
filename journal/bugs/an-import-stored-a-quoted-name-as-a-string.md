# An import stored a quoted name as a string

After `SET sql_mode = 'ANSI_QUOTES'`, the row `('2', "a")` copies the column `a`. An import stored the text `a` instead, and reported success.

The importer rewrote every double-quoted value with single quotes, which the server reads faster. Once any `SET` of the dump has mentioned ANSI, it now leaves the quotes alone.

`TestDoubleQuotesInARowMeanWhatTheDumpsModeSays` shows it.
