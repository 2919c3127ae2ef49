# Indexes with many entries for a row: FULLTEXT and JSON arrays

## The problem
A search for a word or a tag among a million photos read the whole table: 2 to 6 s, against milliseconds in MySQL. MediaWiki and Piwigo need `MATCH`.
Storage gave a row exactly one entry in each index, and five callers relied on that.

## Kinds of index
An `indexKind` gives a row's entries, and makes a selection of a plan's ranges. A write takes the difference of two sorted lists, so an edit writes only the words that changed.
Builds, imports and checks needed nothing else. A buffer passed through an interface escapes to the heap, so a single entry comes back by value.
`BenchmarkStatement` allocated 24 times for an insert and 30 for an update, before and after. The old formats of ordinary indexes are still flags of one kind.

## What a full-text index stores
Only the chosen options were built.

| | for | against |
|---|---|---|
| A packed list of rows for each word, as in InnoDB | Small, and quick to read | Every writer of a common word would conflict. |
| **A key for each word of each row, with its count** | Writers share no key. Validating a range finds phantoms. | A search walks every key of its words, at 0.1 to 0.2 µs each. |
| Positions too | A phrase needs no row. | A word added at the start of a text would rewrite all its entries. So a phrase is checked in the rows that have all its words. |
| A stored count of rows | Exact relevance | A hot row. Reading the count in the transaction would conflict with every insert. |
| **An estimate of rows, outside the read set** | It costs almost nothing, and InnoDB's is a statistic too. | A relevance can drift. Which rows match cannot. |

`MATCH` is a function of its row's text, and the index is only a faster way to the same value. So joins, views and `OR` need no special case, and a scan is the test's oracle.
An `ORDER BY MATCH` becomes a second query that the scan ranks by. To compare it with the `WHERE`'s instead would have tied each cached plan to one search, and MediaWiki's two differ anyway.

## Words
I meant to use a library for Unicode's segmentation, but that keeps `don't` and `3.14` whole, and MySQL splits them. I put each character of the first plane between two words, and asked MySQL.
Its letters are the letters, marks and numbers of Unicode 5.0, which Go's tables and `x/text/unicode/rangetable` give but for 28 characters. A test holds a digest of the keys.

Wrong guesses, each corrected by MySQL: stopwords are compared in `latin1_swedish_ci`, not in the column's collation; a stopword in a query is still looked up, so `the` finds `thé`; a `_cs` collation ignores case.

Of 12,800 generated queries, MySQL judged 10,781, and 2,287 of those by their rows alone. One differed, and was fixed. The test passes over InnoDB's own faults, which I chose not to copy:

- A `+` is forgotten before parentheses, or before `l'oak`.
- A `_bin` index has lower case if it was built from existing rows, and otherwise not. Its phrases are lowered on one side only.
- A phrase in the second column is missed if the first is empty.
- `the` is indexed after all, once `thé` is in its cache.

## Arrays
MySQL keys an element by its cast, so an index changes answers: with one on dates, a date equals its text. Nor can a cast serve as a filter, as `1` and `1.0` are equal and their texts are not.
So the key is that by which the JSON functions compare, and the declared type only limits writes. 10,000 generated queries, of which 5,156 used an index, agreed with scans and with MySQL without its index.

A planted bug that went uncaught showed that an index on `doc->'$.tags'` was used only by connections in the default collation, which the Go driver's is not: the two paths counted as different constants. A path's collation is now overlooked, for ordinary indexes too.

## Speed
A million rows of 4 to 14 words from 50,000, and 3 tags from 5,000, both Zipf. These are ms of the server's CPU for a query, the least and most of three alternating runs on a loaded machine. The rows were the same.

| warm | Varve | MySQL 8.4 |
|---|---|---|
| a word in 34 rows | 0.23-0.34 | 0.36-0.41 |
| a word in 993 rows | 3.1-3.8 | 5.6-6.3 |
| the best 10 for a common word | 8.4-10.0 | 21-25 |
| its count | 10.7-12.1 | 11.2-11.5 |
| `+rare +common` | 4.9-6.2 | 9.9-11.0 |
| a prefix in 45 rows | 0.29-0.32 | 0.38-0.44 |
| a phrase of common words | 7.6-9.6 | 82-90 |
| `MEMBER OF`, 112 rows | 0.51-0.57 | 0.80-0.91 |
| `JSON_CONTAINS`, the same rows | 0.88-0.95 | 0.76-0.87 |
| `JSON_CONTAINS`, a common and a rare tag | 4.6-6.1 | 103-106 |

`JSON_CONTAINS` is checked again in each row, and so is slower than MySQL's (by up to 2.3 times in an earlier run), because an entry does not tell `1` from `[1]`. At first it looked up only its first tag, and the last line took 154-167 ms. Now a row is read once all its tags' entries have been seen.

Cold, in trips in a row, from `TestAColdSearchTakesFewTrips -cold-rows 1000000`, with no heat map:

| | at first | now |
|---|---|---|
| the table's first query, one word | 8 | 6 |
| the same, three words | 10 | 6 |
| the same, the best 10 of 20,000 | 10 | 7 |
| the next search, for words or a tag | | 5 |

Planning made four to six of the first figures: each estimate read its interior pages in turn. The whole gain is from loading those side by side. Prefetching both ends of a word's entries gained nothing in these runs by itself.
The target of 4 is missed. What is left is the tree's height twice: two interior pages and a leaf of the index, then one and a leaf of the rows. After 300 other searches, a new word took 4.

The main job, with `scripts/bench --duration 15s --warmup 5s --fulltext` on 16 cores of an idle machine of 32, where each edit replaces a dozen words. Three runs each, in order:

| | without | with |
|---|---|---|
| p99 of edits, ms | 167, 162, 157 | 170, 164, 161 |
| p99 of cooler sales | 362, 353, 357 | 359, 367, 373 |
| p99 of all, with `--sale call` | 164, 159, 156 | 162, 163, 165 |
| the server's µs for a commit, with `--sale call` | 764, 654, 643 | 755, 710, 745 |
