# Importing: the server parses, the client only cuts

## The problem
[Bulk loads](bulk-loads.md) are ordinary transactions. With a random unique key each row reads a leaf, so a load ran at 6,300 rows a second and falling,
and one that failed left half its tables. The target is 200,000 rows a second, flat. [Long jobs](long-jobs.md) can sort and write pages. The
question was how rows should reach one. These were weighed on paper.

| way | against it |
|---|---|
| The client encodes and sorts, as TiDB Lightning does | It needs the store's credentials, and a second copy of every rule for types, defaults and collations, of exactly the server's version. |
| The server reads the files from the store, as CockroachDB does | The files are seldom there, and a tenant could make the node fetch any URL. |
| One `LOAD DATA` stream | One core, and nothing to resume from. |
| **Ordinary `INSERT`s, which a session variable diverts to the job** | Chosen. Parsing, conversion, checks, privileges and forwarding are those of any statement, on as many cores as there are connections. |

## Progress is one number
Chunks are numbered, and the job takes them in order, holding up to 64 that come early. Each run is committed with the count of chunks so far. So a
chunk is answered before it is durable, the client keeps no state, and every failure has one cure: read the files again, and skip what the server counts. That costs a local
read of the input, which is far quicker than the import. Making early chunks wait for their turn would have been simpler, but they would hold
the turns on the processors that the late one needs.

The tables of a dump need no record either. A table gets all its rows in one commit, so one that has any is done. Those of under 4 MB go by a plain transaction, since a
job takes seconds to start and a dump may have hundreds.

## Finding the line
Few errors name their row, and a syntax error names none. We meant to add row numbers to each message. Instead the client bisects the chunk, in a transaction that it
never commits: about fourteen statements, and it works for every error and warning. A duplicate across chunks is found by the sort, so each entry carries its chunk and row,
and the client reads the files again to turn those into lines.

A dump sets a `sql_mode` under which a value that does not fit is clipped with a warning. An import treats that as bad input unless it is told otherwise.

## CSV as people save it
Fields were sent as strings, for MySQL's conversions. Those made `03/04/24` a day in 2003, `12.500` a 13 and a `BIT` of `1` a 49, with at most a note. And only the first
row checked the header, so a file with CR line ends, or an error page, was a header with no rows, and a success.

| way | against it |
|---|---|
| Have the server refuse notes too | The dates and the bit give none. |
| A strict conversion mode in the server | A second set of rules in every write, for one client. |
| Infer each column's form from the whole file | A second reading, and a file of twelve days is still ambiguous. |
| **The client reads each field by its column's type** | Chosen. The table is known, so the separator and the header are verified, not guessed. |

What has one meaning loads. What has two names the flag that settles it. The one assumption is that `1.234` has a decimal point, in a column with decimal places of
a file without semicolons; a later `1,5` then fails the import. Rows of only separators are passed over and counted: loaded, each was a row of NULLs with a new id.

Of 71 generated variants of one file, 31 loaded as the clean one did and one silently loaded nothing. With this reader 41 do, and none is misread. The rest were changed on
purpose, or are refused by line and cause: titles, totals, units, month names, an extra column. The variants also found a bug in the first draft, which took `1.900E+01` to have grouped thousands.
Of 23 variants of a dump, 12 are refused as before, being broken SQL. The one with CR line ends showed that a `--` comment could hide the rest of a file, which is now refused.

For 500,000 rows of five columns, on three shared cores and a local store, the client's user time rose from 0.50 and 0.43 s to 0.76 and 0.68 s. The imports took 1.7 and 1.3 s before, and 1.7 and 1.4 s after.

`encoding/csv` is not used. It cannot tell `\N` from `"\N"`, changes the line breaks inside a quoted field, and takes no bare CR. Encodings are `x/text`'s.

## Foreign keys
Tables load side by side, so checks were off, and a dump that adds its keys last kept orphans that a client refuses. Obeying the dump's setting row by row would race a
child against its parent. So the reader follows `foreign_key_checks`, through saved variables too, and one anti-join for each key runs before the rename.
For 500,000 children of 500,000 parents the import went from 1.2 to 1.7 s, in one run each; it also passes on a node of 256 MiB. Tables are tracked, not keys: a key that is added with checks on has all its table's keys checked.

## Small tables on small nodes
A table of under 4 MiB of text goes by one transaction, but what that takes depends on its indexes: 3.1 MB with three failed with 3170 on a node of 1 GiB. No lower threshold
is right for every table, and each job costs seconds. So the transaction is tried, and after 3170 the same chunks go to a job.

## Measurements
See [long jobs](long-jobs.md#measurements). `test` TestImport loads what the real mariadb-dump and mydumper write, and compares dumps of the result.

## Left open
- One goroutine reads and decompresses. A table must be empty, and is fed by one client.
- Newer mydumpers were not tried.
