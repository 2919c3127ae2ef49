# An import of mydumper's files, or of CSV, renumbered a row whose id was 0

The row `(0, 'guest')` got the table's next id, and rows that referred to 0 were left dangling.

mydumper 0.10 sets no `sql_mode` in its files, and counts on its loader for `NO_AUTO_VALUE_ON_ZERO`.

The importer now sets that mode before each of mydumper's data files, and adds it to the server's modes for CSV.

Test: `TestAnIDOfZeroIsKept`.

Cost: a CSV file that asks for new ids must have NULL, not 0.
