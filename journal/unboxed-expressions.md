# Expressions over unboxed values

Every expression took and gave an `any`. An integer above 255 allocated, a product of decimals allocated three times, and a decimal was compared with an integer by making an `apd.Decimal` of it.
[Unboxed values](unboxed-values.md) built the type that replaces `any`. This page is about moving `expr`, and the variables of routines, onto that type.

## What each step gains

`BenchmarkEval` in `expr` evaluates one expression on one row. The three builds took turns, five times each, on a machine whose load average was between 45 and 70.
So each cell is nanoseconds: **the best run**, and then the worst. Differences of under a third are noise, as the rows that no quick path touched show.

| | boxed | allocations | unboxed | with the quick paths below | allocations |
|---|---|---|---|---|---|
| `id = 7` | **26** 30 | 0 | **16** 22 | **9** 24 | 0 |
| `id + 1` | **42** 72 | 1 | **12** 22 | **14** 22 | 0 |
| `price < 24` | **90** 118 | 1 | **17** 45 | **22** 36 | 0 |
| `price BETWEEN 5 AND 7000` | **227** 499 | 2 | **55** 85 | **28** 53 | 0 |
| `price * (1 - price)` | **214** 349 | 3 | **30** 44 | **26** 70 | 0 |
| `price / id` | **174** 388 | 2 | **55** 92 | **51** 104 | 0 |
| `made < '2024-03-01'` | **49** 74 | 0 | **35** 49 | **17** 39 | 0 |
| text `=`, default collation | **88** 258 | 0 | **112** 314 | **30** 39 | 0 |
| text `IN` two, default collation | **229** 458 | 0 | **168** 535 | **47** 64 | 0 |
| `LIKE '%customer%'` | **186** 330 | 0 | **239** 427 | **177** 217 | 0 |
| `REGEXP` that fails | **152** 481 | 0 | **150** 362 | **88** 152 | 0 |
| `YEAR(made)` | **135** 144 | 1 | **76** 221 | **44** 69 | 0 |
| `DATE_FORMAT(made, '%Y-%m')` | **320** 622 | 4 | **254** 841 | **227** 456 | 2 |
| `CONCAT(name, id)` | **209** 418 | 3 | **184** 353 | **233** 374 | 2 |
| text stored as a `DATETIME` | **417** 518 | 1 | **414** 528 | **241** 345 | 0 |

Unboxing by itself helps numbers, and does nothing for text, whose time was in collations and parsers. The quick paths are these:

- **Two values with one tag are compared by their words**, with no call of an `Order`.
- **Text in the default collation is compared by a table** until it meets a character that is ignored or is not ASCII. Keys in other collations take ASCII's weights from a table too.
- **What a node keeps for one execution is in a list**, up to eight nodes. It was in a map with keys of type `any`, which a comparison with a date searched for each row.
- **The usual spelling of a date** is read digit by digit, and not by `time.Parse`.
- **`LIKE` skips by the first two characters** of what follows a `%`, and no longer looks its collation up for each row. This gained no more than the noise on this one row.
- **A stored document is written in one pass.** go-mysql-server's writer took a kilobyte for each document, and its text was then validated. This was not timed by itself.

## Folding constants

`VEC_DISTANCE_COSINE(e, TO_VECTOR('[...]'))` parsed its constant for each row. Only the operands of comparisons were computed once, by a node that the builder puts above them.

- **Putting that node above every constant argument** was rejected without a trial. The analyses that decide whether an old table is stale look at the shape of the tree, and a constant that warns would warn once in place of once for each row.
- **A call remembers its own value**, if it follows from literals and parameters alone, gave no warning, and is under 128 KiB. The tree is unchanged. It does so only once a scan has yielded two rows, so a point statement or a long `INSERT` keeps nothing.

Ordering 5,000 vectors of 256 dimensions took 294, 295 and 366 ms before, and 9, 31 and 33 ms after, in turns. The later build also has unboxed rows.

## Other choices

- **Expressions take one row at a time.** Batches had gained 46 to 35 ns in a filter, and would change the order of warnings and errors. In a profile of the queries modelled on TPC-H, all conditions together now take 0.4 of the 3.3 s that are spent under scans.
- **A TIMESTAMP is still a reading of the session's clock**, and not an instant as was planned. Comparisons and every date function go by the reading, so instants would have needed a cast at each mention of a column, and a bare column is what lets an index be used. The marker for the hour that comes twice is in the value's tag.
- **All functions moved at once.** The plan was to leave the rare ones behind the bridge. But the compiler's errors name the Go type of each result, so a script could wrap them all, and there never were two paths.

## What went wrong

- **A `value.Value` passes for an `any` in silence.** About a dozen places compiled, and would have given a boxed function a value that it does not know. Listing each conversion to an interface in the program's SSA form found them. Do that again whenever a signature moves.
- **The `-0.0` of a document lost its sign**, since it is held as a decimal, and a scaled integer has one zero. No test noticed. Playing random expressions to the builds from before and after did, by `ATAN2`.
  Once that was fixed, 51,577 statements gave the same rows, types, errors and warnings in both.
- **Documents borrowed the bytes of pages.** An operator copies the strings that it keeps, but cannot see into a document, so `JSON_ARRAYAGG(name)` could keep a whole table in memory and be charged for the names. A string is now copied as it becomes a member.

## What is left

`Expr.Type` is still go-mysql-server's `sql.Type`, with `Bounds`, `Padding` and nullability beside it. To change that touches about 700 places in `expr` and 480 in sixteen other packages, which were being rewritten at the time.
It would not by itself free those packages of the library, since they also name its collations, and take its `sql.Context`. So do it in this order:

1. Give statements a context of their own.
2. Move character sets from `expr` to `sortkey`, with `stringOrder`, and name collations by `*value.Collation`.
3. Change `Expr.Type`. Take care that `MIN`, `IF` and subqueries pass their operand's type on, and must drop its `ZEROFILL` and its bounds.

These still convert to boxed values: a session's variables, the rows of a cursor, the bounds of a range and the items of its list, geometries, and the few functions in `library.go`.
