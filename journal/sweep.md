# Sweeping the functions

**The problem.** Each round of probing by hand found more wrong answers in rarer functions, with no sign of an end.

**What we did.** `TestSweep` gives every parameter of 246 calls each of 44 or more awkward values, as a constant and
from a column, on Varve and on MariaDB 10.11. The first run showed 2,164 distinct differences, not counting errors.

Most had one of a few causes, none of them in a function. go-mysql-server reads a date as its seconds since 1970, a
`TIME` as 0, and every binary string as a hexadecimal literal. It parses a date by dropping characters until something
fits, so `'2021-02-29'` was February 2, in a comparison too.

**Options.** Mending each function would have repeated those conversions a hundred times. Replacing go-mysql-server's
types would have reached the planner and the stored formats. We put one reader of arguments under all calls
(`reading.go`, `moment.go`), after which most date functions were shorter to write than to wrap. Intervals,
`DATE_FORMAT`, `STR_TO_DATE` and the `REGEXP` functions are ours now. Regular expressions are still Go's, with ICU's
classes put in; what Go would match differently is refused.

**What is left.** Some hundreds of differences are excused in `excuses_test.go`, as places where MariaDB is not MySQL.
We had no MySQL to ask: those rest on its manual and on memory of its behaviour, and an excuse may cover more than it
should. One parameter varies at a time. Functions that MariaDB lacks were tried only by hand, and the spatial and
vector ones hardly at all.

**A wrong guess.** We told a hexadecimal literal from a binary string by its being a literal. But the planner folds
constants, so `CHAR('123')` became one in a `WHERE`. A call now remembers what its argument was.

`make test` makes one call in 23. For all of them, and for what is refused:

    go test -tags gms_pure_go ./internal/lab/differential -run TestSweep -stride 1 -refusals
