# Scalar expressions

## The problem

go-mysql-server decides how to compare or compute from the Go types of the values, anew for each row, and in a different way in a
filter, a hashed list, an index and a join. Package `mend` corrected that from outside, in rules that ran before and after the
library's planner, and carried what it knew through markers in the tree. A quotient's hidden places needed 261 lines and a second
evaluator. A hexadecimal literal was recognised by whether it printed with `0x`. A parameter compared differently from a literal.
With a planner of our own, the expressions could be ours too.

## What was chosen

| question | options | choice |
|---|---|---|
| Which functions are ours? | Call the library's wherever it is right, or move the corrections | `mend` had already replaced nearly all that applications call. Those moved. The adapter is left with spatial and vector functions, a few that read the session, and five small ones. |
| How does `id = '123'` use an index? | Look at the constant while planning, or convert it at run time | Looking ties the plan to the value, and the plan cache is then useless. The conversion is a node over the constant, evaluated once in an execution. |
| What of a constant that the column cannot hold? | Fall back to a scan, or place it | It is placed among the column's values. `made > 1` becomes the microsecond before the first date whose digits are larger, and a string that is no member of an ENUM becomes -1. |
| An integer column beside a double | Compare as doubles, or as decimals | JavaScript's drivers send every number as a double, so a constant one becomes a decimal. The answers differ only beyond 2^53. |
| Hidden places of quotients | A property of the tree, or of the type | In the tree it is lost at every column, aggregate and subquery. Each DECIMAL type has a twin that differs only in identity, so the library's code takes it as it is. |
| `CASE x WHEN`, `NULLIF`, a list of mixed types | Repeat the operand, or name it | To repeat it doubles the work at each level of nesting, and repeats its effects. A `shared` node evaluates it once. |
| Memory | Estimate from outside, or ask from inside | The estimates in `session/bounded.go` counted `LPAD` in characters and forgot `JSON_PRETTY`. A function now asks for its exact size where it knows it, and values that wait for a sibling are counted too. |
| JSON's depth | 10,000 as before, or MySQL's 100 | 100. Deeper documents that are already stored can still be read. |

Some types do depend on a value: the digits of `ROUND` of a decimal, a layout for `STR_TO_DATE`, the fraction in a string given
to `TIME`. Those pin their parameter.

## How it was checked

- `differential`'s sweep gives each parameter of each function some 90 awkward arguments, and compares the answer with MariaDB's.
- For 20 types of column, 63 constants and five operators, a test checks that a comparison which keeps its column bare agrees with a
  search of the index. For that, `sortkey.Locate` had to learn that `year < 3000` is not an empty range.
- A fuzzer calls everything with hostile arguments, and fails if a call allocates over 2 MiB more than eight times what it was given and
  granted. It found that `JSON_CONTAINS` allocated 151 MB for a document of 40 KB.

## Wrong guesses

- That a user variable could be read in the type that it had when the statement was bound. `SET @sum = 0` and then
  `@sum := @sum + price` would lose the cents. MySQL converts for the reader, and so arithmetic now does.
- That a user variable is a constant unless the statement assigns it. The assignment may be bound after the read.
- That a `LIKE` with a parameter could decline to give bounds when its sample begins with `%`. The next execution has another
  pattern, so the bounds must exist for any, and widen to the whole index.
- That a computed value could be charged as a stored one is. That charge is capped at three quarters of the budget, so that a small node
  can return what it holds, and it let a node of 1 GiB make a string of 320 MB. A computed value is now charged in full.
