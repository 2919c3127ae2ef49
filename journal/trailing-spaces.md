# Trailing spaces

In MySQL's older collations, which many schemas still name, `'a'` equals `'a '`. go-mysql-server lists which collations
pad, and never looks at that list. So a unique key took both, and a search for one missed the other.

## Keys

Trimming is not enough. A padded string goes on with spaces for ever, so `'a\t'` sorts *before* `'a'`, and an index
that trimmed would disagree with a sort. Padding keys to the column's length is right, but makes a `VARCHAR(255)` key
255 units long and does nothing for `TEXT`. We end the key with a unit that stands for the padding, and spell an inner
space just below or just above it, by what follows. That costs one unit, and only in collations that pad.

## Indexes that exist

Rebuilding on opening would not help a snapshot, which `AS OF` reads as it is, and could fail on rows that have become
duplicates. Refusing would lock people out of their data. So an index says whether it is padded, and an old one is
read like an index of prefixes: all strings with the same first word are fetched and checked. It is slower, and gives
no order, until it is made again.

## Comparisons

Giving columns a type of our own would have been the smallest change. But the library asks for its own concrete type to
decide what is text, and hashes strings by itself. So operands are wrapped, and only after planning, as the planner
finds no index for a wrapped column.

We expected the rule that runs before planning to see `LIKE`. It does not: an earlier rule has already made `s = 'a'`
of `s LIKE 'a'`, which padding then made wrong. That rule also keeps the backslash of `'a\_c'`, in any collation. As the
library's matcher backtracks exponentially and takes twenty times its pattern's size, we wrote our own.

Trying statements by hand beside MariaDB found more that lost their collation altogether: rows such as `(a, b)`, scalar
subqueries, user variables, `FIELD`, and a recursive `UNION`.
