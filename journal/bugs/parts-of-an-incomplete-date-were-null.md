# Functions gave NULL for a date whose day or month is zero

`DATE_FORMAT('2027-03-00', '%M %Y')` and `MONTH(20270300)` were NULL.

- **Cause.** Under `NO_ZERO_IN_DATE` such a date was invalid everywhere. In MySQL's source these functions ask for `TIME_FUZZY_DATE` in any mode.
- **Fix.** `YEAR`, `QUARTER`, `MONTH`, `DAY`, `MONTHNAME`, `LAST_DAY`, `EXTRACT` and `DATE_FORMAT` read the parts as they were written. `DATE_FORMAT` refuses to tell such a date's week or weekday.
- **Test.** The scenarios about it in `sql/wire/testdata/edges.txt`. One in `corners.txt` expected `YEAR` to refuse, and now expects that of `DAYOFYEAR`.
- **Cost.** A table that stores or indexes such a value is rebuilt by the upgrade: see `expr.Corrected`.
