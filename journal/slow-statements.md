# The slowest statements

A survey of single statements found JSON filters at 6-10 times MariaDB's CPU, a large `UPDATE` at 9.5, and `LIKE '%x%'` at 3.4. The target was no ratio
over 1.5. **It is missed**: the worst are now writes. `scripts/bench-statements` keeps the survey. It draws new data each time, and compares every answer between the servers.

## What each change gains

Each statement below is touched by one change. Figures are ms of CPU for 500,000 rows, or 50,000 documents, with old and new builds taking turns on four cores of a loaded machine. Two runs of one build can differ by a half.

| change | before, in two runs | after |
|---|---|---|
| A path is followed in the stored text: `JSON_EXTRACT` | 158, 253 | 36, 44 |
| the same, and the candidate is parsed once: `JSON_CONTAINS` | 169, 200 | 38, 42 |
| `LIKE` skips to the next character of the wanted weight | 773, 438 | 246, 162 |
| `REGEXP` first looks for a literal that every match has. A pattern without one gains nothing. | 698, 723 | 208, 209 |
| `UPDATE` compares documents part by part, where it formatted both twice: `JSON_SET` | 1,305 | 567 |
| `DATE_FORMAT` uses no map, and seldom its replacer; keys take ASCII weights from a table. Not timed apart. | 575, 437 | 368, 355 |
| Digits become an integer without a decimal: `LOAD DATA`. That was 16% of its profile, but the gain is within the noise. | 4,100, 3,893, 4,945 | 3,813, 5,069, 3,754 |

## The table

Milliseconds of CPU for 500,000 rows, on the same loaded machine. All three servers gave the same answers. Ratios are to MariaDB, in this run and in an earlier one with other data.
A small write's figure includes a quarter of a second of idling, and Varve's requests to the store.

| statement | Varve | MariaDB | MySQL 8.4 | ratios | ratio at 1,000 rows |
|---|---|---|---|---|---|
| LOAD DATA | 4,578 | 1,435 | 2,100 | 3.2, 2.8 | 1.7 |
| INSERT SELECT JSON_OBJECT, a tenth | 698 | 229 | 332 | 3.0, 2.7 | 3.4 |
| COUNT(*) | 44 | 32 | 30 | 1.4, 1.4 | 1.2 |
| SUM with filter | 89 | 95 | 105 | 0.9, 1.8 | 1.4 |
| LIKE %x% | 279 | 163 | 174 | 1.7, 1.1 | 1.2 |
| REGEXP | 226 | 104 | 276 | 2.2, 2.1 | 2.0 |
| GROUP BY 100 groups | 106 | 74 | 105 | 1.4, 1.4 | 1.9 |
| GROUP BY many groups | 279 | 166 | 293 | 1.7, 1.1 | 1.4 |
| GROUP BY DATE_FORMAT | 600 | 243 | 217 | 2.5, 1.7 | 1.4 |
| COUNT DISTINCT text | 482 | 539 | 1,006 | 0.9, 1.2 | 1.7 |
| ORDER BY int LIMIT | 122 | 101 | 114 | 1.2, 1.6 | 2.1 |
| ORDER BY text LIMIT | 325 | 243 | 165 | 1.3, 1.3 | 1.7 |
| deep OFFSET | 166 | 67 | 88 | 2.5, 2.5 | 2.7 |
| join on key | 603 | 710 | 1,329 | 0.8, 0.6 | 0.8 |
| window, a tenth | 49 | 47 | 47 | 1.0, 1.3 | 1.1 |
| JSON_EXTRACT filter | 55 | 31 | 32 | 1.8, 1.7 | 2.0 |
| JSON_CONTAINS | 59 | 36 | 56 | 1.6, 1.4 | 2.2 |
| stored function, a tenth | 84 | 75 | 116 | 1.1, 1.1 | 1.2 |
| procedure's loop, a tenth | 47 | 68 | 96 | 0.7, 0.4 | 1.3 |
| a temporary table, a tenth | 137 | 58 | 168 | 2.4 | 5.1 |
| UPDATE JSON_SET, a tenth | 815 | 718 | 992 | 1.1, 0.8 | 5.7 |
| UPDATE a quarter | 1,243 | 258 | 721 | 4.8, 5.2 | 5.5 |
| dump | 819 | 245 | 246 | 3.3, 2.8 | 3.1 |
| reload | 3,527 | 2,026 | 3,464 | 1.7, 1.9 | 6.6 |
| CREATE INDEX | 1,598 | 282 | 1,170 | 5.7, 2.2 | 3.6 |
| UPDATE a quarter, indexed | 1,649 | 974 | 2,938 | 1.7, 3.9 | 4.1 |
| DELETE a quarter | 1,366 | 357 | 1,662 | 3.8, 2.0 | 10.1 |
| CREATE FULLTEXT INDEX, a tenth | 1,612 | 592 | 1,520 | 2.7, 4.0 | 1.4 |
| a FULLTEXT word | 0.4 | 2.2 | 2.4 | 0.2, 0.3 | 1.1 |
| CREATE INDEX of tags (not MariaDB) | 574 |  | 232 |  |  |
| a tag (MariaDB scans) | 1.4 | 50 | 2.0 | 0.0 | 0.6 |

## Documents

| option | verdict |
|---|---|
| A binary stored form, as MySQL has | A second format for ever, since old rows stay. MariaDB stores text, and is no slower on these small documents. |
| Only a quicker parser | Estimated at 1 µs for a document of four members, most of it allocation, against MariaDB's 0.3 for the whole row. |
| **A scan yields the text, and a path is followed in it** | Chosen. The same reader parses whole documents, so there is still one. A path library would have needed its own treatment of exact numbers and typed scalars. |

The first idea was to pass the text around as a large value is passed. Then each function that forgets to fetch one would have become a common bug instead of a rare one. So `row.Unparsed` is confined:
a column reference parses it, as does the root of the plan, and only five functions look past that. A join may search one document for every row of another table, so the ninth search parses it for good.
A document with dates or decimals in it is always parsed whole, because their types are listed by position.

## What is left

- **A large `UPDATE` has no one cause.** The guess was the second read of each row, but that is only 12%. Stretching the scan's lock over each row, changed or not, is 15%; decoding rows whole 9%; the write set 8%; and commit and
  checkpoint 17%. Locking 64 rows ahead, and handing the scanned row to the writer, might give a quarter. Both change what others wait for or what is validated, so neither was tried. They would not reach 1.5.
- **A `FULLTEXT` index on under 100,000 rows** is built by commits, and half of that is locking and sorting each entry. Choosing the sorting job by entries, not rows, should cure it. Not tried.
- **Allocation is a third to a half of a scan** that yields text, as in a dump. With a large heap each new span is cold memory. Encoding results straight from the stored row would remove most.

## Several cores for one query: designed, not built

A transaction, an `expr.Env`, and a session's memory, warnings and turn on the processors each belong to one goroutine. So:

1. The optimiser marks a scan, filter and aggregate whose table is estimated at over 100,000 rows, in a read-only transaction. It must have no stored function, variable, subquery or volatile call.
2. The tree's interior pages cut the span into parts of about 20,000 rows. A worker reads a part from the shared snapshot, with its own `Env`, and reports which commits it met that are not yet visible.
3. The session's goroutine takes the parts in order, waits for those commits, and merges accumulators. Only exact ones merge: a sum of doubles or a `GROUP_CONCAT` stays serial. A part that warns, fails or outgrows its memory is done again by the session, so warnings keep their order.
4. A worker takes a processor only if one is free, and gives it back after each part, of about 3 ms. So a busy node runs the query as it does now.

Estimate: 700 lines, and 3.3 to 3.7 times as fast on four idle cores for few groups. Merely scanning on a second goroutine would give 1.3 times, since the tree is a quarter of the work.
[Large loads](large-load-data.md) were built first, because a refusal is worse than a wait.
