# The rare values that differed from MySQL's

One known issue listed thirteen cases, and a check of the promises found three more. Each was run again beside MySQL 8.4.

## Mended

| case | fix |
|---|---|
| An index changed the `UNSIGNED` cast of `1e19` | [New expressions follow a query's rules](../rules-of-a-tables-expressions.md), and an old index serves only where both agree. |
| Each `WHEN` had its own collation | One prevails among all, as it already did for `IN`. An `IN` that mixes text with numbers had the same fault. |
| `TEXT` to `BLOB` recomputed another zone's stored values | MySQL does that in place, so nothing is recomputed. |
| `FROM_UNIXTIME('1700000000')` and `INTERVAL '30' SECOND` lacked `.000000` | They have six places. |

## Chosen, and listed in docs/mysql-differences.md

In each of these MySQL has two answers, and Varve always gives one of them. Copying both would let an index or a spelling change a result.

| case | MySQL's two answers |
|---|---|
| `k NOT IN (2024, 99)` on an indexed `YEAR` | Its `SELECT` finds 1999, and its `DELETE` with the same condition leaves that row. Varve deletes what it selects. |
| A derived table's `MAX` of an `ENUM`, compared with 1 | It compares the position without an index, and the text with one. |
| `ts = '... 10:00:00.700'` | It finds the rounded row only through an index. |
| A computed `TIME` beside `'hh:mm'` | It compares text, unless the expression has an index. |
| `'010' IN (SELECT 10 UNION ALL SELECT 'x')` | True, but false once the `UNION` is in a derived table. The standard gives a `UNION` one type. |
| `'\n12'` as a number | It is 12 as a `DOUBLE` or a `DECIMAL`, and 0 as an integer. |
| `t + 1` assigned to text | It stores six places, and selects the `TIME`'s own. The number is the same. |
| A `DATE` that a trigger assigns to an integer | It stores 20240101000000, though `d + 0` is 20240101. |
| Which `UPDATE`s recompute another zone's stored value (three cases) | It did so in one joined `UPDATE` of seven, and under a trigger only if the trigger's text reads the column. It also changes a row for `SET a = a`. Varve has one rule, and never changes a row whose own columns stay the same. |

**Wrong guess.** The indexed `YEAR` and the derived `MAX` were reported as cases in which Varve's plan changes a result. It is MySQL's plan that does. Varve's answers are now tested with and without the index.

**Tests.** `as-in-mysql.txt`, `unlike-mysql.txt` and `before-0.5.0/`, in `sql/wire/testdata`.
