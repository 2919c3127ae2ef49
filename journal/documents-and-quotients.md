# JSON paths of our own, and where a quotient is rounded

## The problem

Four known wrong answers were about JSON: long integers compared as floats, `JSON_TABLE` rounding them, `[0]` not
wrapping, and a path that could exhaust a node. go-mysql-server has two readers of paths, one borrowed from another
dialect and one for changes, and neither is MySQL's.

## Options

- **Rewrite the path, then call the library.** This was how `JSON_EXTRACT` had been mended. It cannot work after a
  wildcard, where each match needs its own rewriting.
- **Follow paths ourselves**, in package `document`. Chosen. One parser is also one place for the bound: 256 steps and
  128 KiB, against MySQL's 100 levels and keys of 64 KiB.
- For comparisons, the library has a hook on values, but documents are made in too many places to wrap them all. So an
  operand becomes a key whose bytes sort as MySQL's documents do, and filters, hashes and sorts all agree.

Reading the library's code turned up worse than the list had: `JSON_SET` made `null` of any decimal in the document
that it copied, `JSON_VALUE` kept a string's quotes, and `CREATE TABLE (...) SELECT` ordered its columns one way and
filled them another. Some 80 statements run against MariaDB 10.11 found a dozen more, such as `ABS(-128)`,
`-1000 DIV 200` and `SUM('3.5x')`. That rate says that more remain in functions not yet tried.

## Quotients

The guess was that only `IFNULL` and its kin rounded early. In MariaDB nothing rounds until a value is shown or
stored, so `ROUND(495 / 100000, 2)`, `AVG(n) * 3` and storing `1 / 3` in a `DECIMAL(9, 6)` were wrong too. The library's
operators are kept, and an operand that holds a quotient is evaluated past the rounding. A quotient is still rounded
where it becomes a column of a derived table or an aggregate's result, as MySQL does when it uses a temporary table.

## What was not checked

No MySQL was at hand. Where MariaDB differs, the manual and memory of MySQL 8.0 decided: `1 / 3 = 0.3333` is false,
`GREATEST` compares mixed arguments as strings, and `JSON_CONTAINS('[1]', '[[1]]')` is false. `JSON_KEYS` and
`JSON_SEARCH` wrap as the manual and MariaDB do, though MySQL's own may not. An index on an expression whose answer
changed keeps its old entries.
