# Rolled-up keys, `JSON_REMOVE`, `NULLIF` and two oddities differed from MySQL

The fuzzer found that a `YEAR` of a derived `ROLLUP` still took 1 for 2001, and that a rolled-up `ENUM` was sorted by its number. An independent tester found that `JSON_REMOVE('[1]', '$[0][0]')` removed nothing, that `NULLIF(f(), 0)` called `f` once, and that `ESCAPE '%'` and `INTERVAL 1 DAY + d + 1` gave other values.

**Cause.** Each is a rule of MySQL's that Varve lacked. The `YEAR` had been put down as unsettled; MySQL gives the same answer under every plan that we tried, so it is no fault of MySQL's.

**Fix.** The first four now follow MySQL, and the last two get 1235.

**Test.** `judged.txt` and `expressions.txt` in `internal/sql/wire/testdata`.

**Cost.** None measured. MySQL also reads `INTERVAL 1 DAY + d > x` as a day added to a truth value, which is NULL. Varve still compares the dates, since stored views have that text and must keep their meaning.
