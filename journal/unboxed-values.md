# Unboxed values

A statement held every value in an `any`, so decoding a row of nine columns allocated ten times, and one product of decimals four times.
A type was a `sql.Type` of go-mysql-server, with bounds, padding and nullability passed beside it, and with hidden places told by the identity of a pointer.
Package `internal/sql/value` replaces both. It changes no stored byte.

## Method

The benchmarks in `value/bench_test.go` run over 10,000 stored rows of nine columns, on one core, and check their answers. They time decoding and evaluation, and no tree, lock or socket.
The boxed side calls the decoder, the order and the decimal arithmetic that statements use, without the tree of expressions, so it is flattered a little.
The layouts took turns, 25 times each, on a machine whose load average was about 90. So each cell is nanoseconds for a row: **the best run**, and then the median and the worst.

## The size of a Value

| | boxed | **16 bytes** | 24 bytes | 32 bytes | 56 bytes, with no `unsafe` |
|---|---|---|---|---|---|
| point read, all columns | **351** 668, 1,015 | **112** 239, 313 | **112** 235, 309 | **146** 269, 350 | **392** 468, 600 |
| filter that passes 2%, batches of 250 | **298** 698, 1,016 | **35** 77, 127 | **35** 78, 135 | **39** 77, 125 | **76** 111, 148 |
| `SUM(price * (1 - discount))` | **221** 422, 597 | **71** 143, 193 | **68** 138, 221 | **71** 133, 193 | **204** 292, 365 |
| sort of rows of eight values | | **157** 261, 416 | **149** 239, 353 | **185** 261, 544 | **512** 714, 1,149 |
| allocations in a point read | 10 | 0 | 0 | 0 | 0 |

- **16 bytes** is a pointer and a word. A number's pointer is into a static array, and its offset there is the form and the scale.
- **24 bytes** has the tag in a word of its own, and **32 bytes** the length too. Both still need `unsafe` to borrow a row's bytes and to point to a wide decimal.
- **56 bytes** is a tag, a word, a `[]byte` and an `any`. Go keeps no struct of more than four words in registers, so it is little better than boxing. That is what justifies `unsafe`, which is all in `layout.go`.

The guess was that 16 bytes would be the quickest. It ties with 24, which is up to 5% ahead in arithmetic, within the noise. It was chosen because sorts, hash tables and batches take a third less memory.
The others are `patches/value-of-*-bytes.patch`, and each changes only `layout.go`.

## The shape of a Batch

| best run, by capacity | boxed | boxed, decoding late | 1 | 16 | **250** | 1,024 | by hand, in `[]int64` |
|---|---|---|---|---|---|---|---|
| filter | 298 | 56 | 46 | 37 | 35 | 35 | |
| decimal sum | 221 | | 80 | 72 | 71 | 70 | 41 |

- **Most of the filter's gain is from decoding late**, which boxed values can do as well: 298 to 56. Unboxing takes that to 46, and batches to 35.
- **Columns against rows needed no choice.** All columns share one slice, so a batch of capacity 1 is a row in memory. It costs about 10 ns more for each row than a long batch does.
- **Columns of plain `int64`** are the ceiling: a loop written for this one query, with no NULL, fill, scale or check for overflow (`patches/value-ceiling-and-sort.patch`). It gains at most 1.7 times, since walking the fields of a stored row
  is most of the work. It would need each operator once for each form, and again for wide decimals and blobs. So a column is a `[]Value`.

## Other choices

- **A decimal carries its own scale**, since a quotient has more places than its type shows. It is a scaled integer up to 63 bits, and an `apd.Decimal` beyond. A `Sum` carries each overflow aside, and so stays quick.
- **A date is the microseconds that rows hold**, with the rank of a [partial date](partial-dates.md) in its tag. MySQL's packed form would cost calendar arithmetic in every decode and every key.
- **A TIMESTAMP was to be always an instant.** It has stayed a reading of the session's clock: see [expressions](unboxed-expressions.md).
- **A Type points to its Collation**, whose weights are behind an interface that `sortkey` implements. So `value` does not depend on go-mysql-server even indirectly.
  Coercibility is not in the type: only the binder asks for it, and of an expression.
- **Strings borrow their bytes**, until their batch is reset. An upload outlives its statement, so `EncodeRow` copies a value that it uploads.

## What was checked

The primitives moved to `value/field`, `value/keypart` and `value/wide`, and the boxed code calls them. Fuzz tests compare the two paths' rows, keys, orders and errors for 37 types, and keys and orders for every collation.
Shared code could be wrong for both, so `TestRowsAndKeysNeverChange` pins digests that release 0.4.0 gave. Decimal arithmetic is compared with `apd`'s own.
Once, a patched build also ran the new code beside the old in the short tests of `storage`, `wire` and `expr`, and on the seven sample buckets.
Nothing differed in 11 million decoded rows, 2.5 million encoded ones and the types of 127,000 columns. That run encoded no row of over 60 KB, which only the fuzz tests do.

The boxed path is no slower. In the best runs, before and after: encoding a row 236 and 235 ns, decoding it 369 and 341, its nine keys 190 and 165, and reading a decimal counter 139 and 34.

## The rest

[Expressions](unboxed-expressions.md) and [tables, operators and results](unboxed-tables.md) now use these values. `Batch` and `Hasher` were deleted on the way, and so was the boxed side of the benchmarks above.
`row.Box` and `row.Unbox` are the bridge to what is still boxed. It can go after these steps:

1. **The binder** gives each expression a `Type`, in place of `sql.Type`, `Bounds`, `Padding` and `Nullable`.
2. **The wire** reads parameters into values. They are still text, which the planner parses, and forwarded statements carry them and their results as text too.
3. **`sortkey.Codec.Locate`**, which places a bound among a column's values, takes a `Value`. What then remains of `sortkey` is the one package for character sets.
