# Some averages, doubles and dates were converted otherwise than in MySQL

- **Found by** independent testers, and a comparison of their neighbours with MySQL 8.4.
- **How it showed.** `AVG(n) | 0`, `BIN` of a large average, `CAST(ANY_VALUE(AVG(n)) AS SIGNED)`, `TIMEDIFF(0, d)`, `COALESCE(j) + INTERVAL 1 DAY` and `103000 IN (SELECT IF(c, a_time, 0) ...)` had other values. A strict write of `CAST(1e19 AS UNSIGNED)` failed.
- **Cause.** Earlier fixes had applied each of MySQL's rules to some of its places only, or to too many.
- **Fix.** An average becomes any integer through a double, except in a cast to `UNSIGNED`. `ANY_VALUE` is a `COALESCE`, and `BIN` reads text. A given double is cut without a warning. The subquery gets 1235.
- **Test.** `sql/wire/testdata/as-in-mysql.txt` and `unlike-mysql.txt`. A review found expectations in the first that were not MySQL's, so a test now plays it to MySQL.
- **Cost.** As in MySQL, `ANY_VALUE` of an `ENUM` is text.
- **Wrong guess.** That MySQL reads the text of any choice among documents. It does not for `IF` or `CASE`.
