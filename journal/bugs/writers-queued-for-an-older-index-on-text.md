# All the writers of an index on text in the older format waited for each other

**How it showed.** On an upgraded node, until the table was rebuilt, `INSERT 'erin'` waited for an open transaction that had inserted `'dave'`, and so did an update of any other row by its text key.
A locking read of 4,000 long values allocated 1.5 GB. With a key of two long strings, each insert read and locked every row that shared the first.

**Cause.** Such an index is [searched for every spelling](unicode-collations-weighed-one-character-at-a-time.md), in several ranges for each character, and a write locked them all.
Every value has the same first range: that of the strings that begin with an ignored character. The ranges also counted towards the limit of a cross product, though only whole values multiply.

**Fix.** Only the range of the given spelling is locked as a range. The others are read plainly, so validation keeps them, and only the keys that are in them are locked.
The values of a list share an allowance of characters to follow. A long list is therefore searched less narrowly.

**Cost.** Of two transactions that insert two spellings of one value at once, the second gets error 1213 at its commit, and does not wait for error 1062.

**Tests.** `TestWritersOfDifferentValuesInAnOutdatedIndexDoNotWait` and the four that follow it, in `sql/storage`.
