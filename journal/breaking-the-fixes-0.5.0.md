# Breaking the fixes of 0.5.0

A tester who wrote none of this release had about 20 minutes: 4 to read the changed tests, 5 to try other cases beside MySQL 8.4, and the rest to fix and to write this page.

## What broke

| find | how it showed | outcome |
|---|---|---|
| MySQL writes a `BIT` to an outfile with no escapes. | From `mysqldump --tab`, the value 10 became two rows of 0, and `0x5C30` became 0, with status 0. The value 92 had the dump refused. | Fixed. The field is read by its width, which the table's definition gives. MariaDB 10.11 writes it alike. |
| `mysqldump --tab` with options for quotes, line ends or escapes | The quotes, the CRs and the word `NULL` were stored as values. Only the manual warned of it. | Fixed. The dump is refused if a line suggests an option and none rules it out. `--escapes mysql` overrides that. |
| An empty `.csv` in a directory of Dumpling's | `--replace` left an empty table. | Fixed. It is refused, as an empty dump is. |
| An export whose first row is `sep=;` | The row was dropped as Excel's hint. | Fixed. |
| `JSON_VALUE` without `RETURNING` had `utf8mb4_bin`. | `'X '` equalled `'X'`, `DISTINCT` merged them, and comparing it with the `RETURNING CHAR` of a dump got 1267. | Fixed. Old tables keep their collation, so a query no longer searches their indexes on it. Keeping those searches would have let an index change a result. |
| A plain write that is sent behind a failed plain statement, when both reach a variable through triggers or views | With the owner paused, 2 shapes of 14 committed the old value. | [Fixed afterwards](bugs/a-write-ran-behind-a-failed-function-or-call.md), by another hand. |

Each fix has a test that failed before it. Of the three options of `mysqldump --tab`, the failures were seen with real dumps.

Three readings stay ambiguous. A `BIT(16)` that holds the bytes `\N` is read as NULL. With `--fields-escaped-by=''`, text that has `\n` in it looks like a default dump.
And in a CSV file a `BIT` is a decimal number, so an outfile's byte 49 is read as 1.

## What held

- **The 25 reproductions** of the faults that this release set out to fix: 23 pass. Reads that wait behind other rows' locks, and the guessed first plan, are left for later.
- **Partial dates:** about 670 statements, with and without indexes, in joins across types, keys, alterations and dumps, and then through the binary protocol on both nodes of a cluster.
  Varve refuses some that MySQL takes, such as a partial date in an `IN` list under the default `sql_mode`. An index never changed Varve's answer, though it changed MySQL's.
- **`JSON_VALUE` with `RETURNING`:** 14 values in 13 forms. The one difference is that MySQL gives -1.0 for 2^64 - 1 as a `DECIMAL(3,1)`.
- **DDL:** 120 alterations in three modes, and 19 forms of `CREATE TABLE ... SELECT`. Varve refuses to turn NULL into a zero where MySQL's lax modes do, and it keeps a default through a derived table where MySQL drops it.
- **Generated columns and expression indexes:** 41 expressions, each under six settings, against a table with no index. Six were refused, and the others agreed.
- **The counter:** 21 shapes, among them views, triggers, functions, upserts and `LAST_INSERT_ID(n)`, with 12 clients on two nodes for 2 s each. No number was shown twice, and nothing failed.
- **Passwords** with MySQL's and MariaDB's clients, after each kind of change. **Certificates** of another authority, of another name, and with the wrong key at SIGHUP. **The log** of prepared and commented grants, which showed no password.

## The changed tests

No test was found loosened without need, so none was restored. These changes do accept more than before:

- `TestWorkThatIsUnderWayNeedsAWitnessToGoOn` expects 50002 and a write that lands, where it expected 50001 or 50004. Promise 53 has gained an exception to match.
- Four more reproductions count as faults that no node can check, and five scenarios of rare values are now chosen differences. Those five give the same answers on 0.4.0. The other 23 new scenarios of SQL give other answers there.
- The changelog and the known issues lost their own limits on words, along with the manual's total.
- Planted bugs share one build. `-planted none`, which shows that a test does not fail merely because of that build, is not run by CI.

The importer's earlier new tests were not run against old code, with which they do not compile.
