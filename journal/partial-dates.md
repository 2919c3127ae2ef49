# Dates with a zero month or day

Archives date a photograph as `1961-00-00`, and one such row failed a whole import. MySQL keeps these dates unless `sql_mode` has `NO_ZERO_IN_DATE`, which no dump has.

A date is a count of microseconds, in rows and in keys. `1961-00-00` must sort after the last microsecond of 1960 and before the first of 1961, and no stored key may change.

| option | verdict |
|---|---|
| Store NULL, or the first of the month | It changes the user's value. |
| MySQL's packed form, for new columns | Every table would have one of two encodings, and old columns could never hold such a date. |
| A suffix on the key of the last microsecond | That key would become a prefix of others, so a search for it would find them too. |
| **Use microseconds that the column cannot have** | Chosen. A `DATE`, or a `DATETIME` with up to four digits, leaves 99 in a row unused, and a month's end needs 33. |

In memory the value is a `time.Time` in the month's last microsecond, with a rank in its nanoseconds, so code that only carries values is unchanged.
Expressions read it as they already read the text `'1961-00-00'`. A row stores 2^60 plus the digits, which needs no knowledge of the column's type.

**What it costs.** There is no room for a time of day, nor for such a date in a `DATETIME(5)` or `(6)`. Both still get 1235.
A table's own expressions make no such date from text, since their old results are in indexes. So a session without `NO_ZERO_IN_DATE` does not read an index that makes a date of text.

**Checked.** About 600 statements, in four modes, were compared with MySQL 8.4. That found `CAST(d AS YEAR)` giving 2001, and `EXTRACT(DAY_HOUR ...)` giving NULL, which were fixed.
Under `NO_ZERO_IN_DATE`, MySQL's temporary tables turn these dates into the zero date, so that `GROUP BY` merges them. Varve does not copy that.
