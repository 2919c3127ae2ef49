# A placeholder had the type that it was sent in

Go, Node and PHP send exact amounts, and PHP integers too, as strings. `price * ?` was then computed in doubles and was a cent out, `GREATEST(best, ?)` went by the alphabet and lowered 100 to 99, and `DELETE ... WHERE IFNULL(points, ?) < ?` took the wrong row.

**Found by** two independent testers.

- **Cause.** A `?` took the same path as a literal that the plan cache lifts, and so kept its own type. MySQL 8.4 gives it the type of its context.
- **Fix.** `bind/placeholder.go` finds each context: operands that depend on placeholders alone are bound after their neighbours, whose type is passed down. `expr/placeholder.go` reads each value for its context, when a plan is made and again when one is looked up, so the optimiser still sees a bare parameter. A decimal is a `DECIMAL(65,30)` that is divided and stored with its own places. A prepared statement is told from a template by its collation, which release 0.3.0 forwards too, so no message changed.
- **Tests.** `sql/wire/testdata/placeholders.txt`. In `lab/differential`, `TestPlaceholders` compares about 200 contexts with MySQL, and the random statements, the writes and the sweep of functions also run prepared, as five kinds of driver send them.
- **Cost.** A string that stands for a number is parsed once for each plan that is tried. As in MySQL, `price * ?` is shown with 30 places, and `? + ?` is a double. The fuzzer now compares a prepared statement with itself unoptimised, and no longer with its text.
- **Wrong guesses.** That a `UNION` or `IN (SELECT ...)` gives a placeholder a type: the server gives none. That a decimal could keep its own scale: `? / 3` then had only four places.
- **Missed at first**, and found by the next tester: the items of `INSERT ... SELECT` take the types of their targets, as the arguments of `CALL` do; an `IF` or a `CASE` that is only shown keeps a string that is no number; `LEFT` and its like cut a `BLOB` by bytes. A bad value in an argument of a prepared `CALL` must fail it, now that the argument is cast before it is assigned.
- **Not followed.** MySQL 8.4.2 contradicts its own answers for literals: `time_column IN (?, ?)` finds nothing, `HOUR(?)` of `'9:00:00'` is 0, and `CONV(?, 16, 10)` reads `1e6` as a million. The sweep's excuses list these.
