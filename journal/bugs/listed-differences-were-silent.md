# Some listed differences gave other values in silence

A review found these in the [list of differences](../../docs/mysql-differences.md). A listing does not help an application that has never read it. Each was put to MySQL 8.4, with and without indexes.

| case | MySQL | now |
|---|---|---|
| `TIME(a) <= '09:00'` | compares text, so 09:00:00 is above | the same |
| `TIME(a) > '8:00'` | compares text, so it is false all day | 1235 |
| `y IN (24, 99)` | compares numbers | the same |
| A `DATE` column assigned to an integer | stores 14 digits, or overflows | 1235 |
| `MAX(e) + 0` with `GROUP BY` | reads the position or the text, by its plan | 1235, if they differ |
| A member that its character set lacks | makes it `?` | 1367, in strict mode |
| Which `ALTER TABLE` computes another zone's stored values again | one that copies | five more cases agree |

- **Cause.** Varve had done the obvious thing, or had not known MySQL's rule.
- **Not changed.** A table's own expressions keep their rules, since it may have stored their results. A lenient session can still declare such a member, so that dumps of release 0.3.0 load. Two digits in a variable beside a `YEAR`, and `TIMESTAMP`s in a repeated hour, get the answer of one of MySQL's plans, and it has others.
- **Wrong guess.** That a computed `TIME` could simply be compared as text. The fuzzer showed where that leads: a `TIME(2)` of 01:00:00 is then unequal to `'01:00:00'`, but equal to the same string as a parameter. So a whole time is still read as a time (`expr/timetext.go`).
- **A regression.** The first fix also took `'09:00'` as text beside columns and for equality. An independent tester found that MySQL often reads a time there, by its indexes, so rows were missed. That part was undone, and those cases can still differ from a MySQL that has no index. The same tester found that a list of dates was no longer read as years.
- **Another wrong guess.** That MySQL never reads a list of integers as years. `NOT IN` does, if it searches an index.
- **Test.** The last scenarios of `as-in-mysql.txt` and `unlike-mysql.txt`, and `lacking-characters.txt`, in `sql/wire/testdata`.
- **Cost.** Statements that release 0.3.0 ran may now be refused. Each error says what to write.

The change to a computed `TIME` beside text [was later undone](values-that-a-last-tester-found-to-differ.md).
