# A pattern's empty round was left out

- **Found by** an independent tester.
- **How it showed.** `REGEXP_REPLACE('ab', '(a*)+', '[$1]')` was refused, also in stored views, and [in a table](a-refused-pattern-shut-an-old-table.md) gave Go's answer. The refusals of `ESCAPE '%'` and of `INTERVAL 1 DAY + d + 1` also shut stored code.
- **Cause.** ICU ends a loop with a round that reads nothing. A Pike VM drops a thread that comes back to an instruction.
- **Fix.** A thread counts the rounds that it has begun at this position, and that count is part of its state. So nothing is refused. `ESCAPE '%'` has MySQL's meaning. An operator after a leading `INTERVAL` is refused only as a client sends it. A table still reads `\pL` and other spellings of Go's.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`. Of 3,000 random patterns, none that MySQL 8.4 answered differed.
- **Cost.** Such patterns run on the slower machine. A view of 0.3.0 with a spelling that only Go has gets an error, as it would in MySQL.
- **Wrong guess.** That only a matcher which backtracks could do it.
