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

`encoding/csv` was not used. It cannot tell `\N` from `"\N"`, and it changes the line breaks inside a quoted field.

## Measurements
See [long jobs](long-jobs.md#measurements). `test` TestImport loads what the real mariadb-dump and mydumper write, and compares dumps of the result.

## Left open
- One goroutine reads and decompresses. A table must be empty, and is fed by one client.
- The file of mysqldump 8, whose `_binary` strings go through the full parser, and newer mydumpers were not tried.
