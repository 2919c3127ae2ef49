# A LOAD DATA that is larger than a transaction

A transaction writes at most 128 MiB, so a `LOAD DATA LOCAL` of 200 MB was refused, after the client had sent most of it. The target was
10 GB, whole or not at all. [Imports](../docs/import.md) already did that, but only for a client that knows their protocol.

## Options

| option | for | against |
|---|---|---|
| Commit every 100 MB | Simple, and works for any table. | Breaks the promise that an interrupted load leaves nothing. |
| Transactions that spill their writes | Any table, and any large statement. | A new log format, and validation of a write set that is not in memory. Weeks, by estimate. |
| Make every load into an empty table an import | One path for small and large. | `LOCAL` implies `IGNORE`: a duplicate is skipped, with a warning. An import meets duplicates only as it merges each index, when the row's other entries are elsewhere. Files that load today would fail. A job also takes several trips to the store, where 1,000 rows take one. |
| **Begin in the transaction, and move to an import when that refuses a row** | No statement that succeeded before changes at all. | The first 128 MiB are encoded twice. A later duplicate fails the statement. |

## How it works

`storage.loader` wraps the table's writer. When a row is refused, for the transaction's size or for the node's working memory, it freezes the
writes, rolls them back, and locks the table's keys to see that there are none. It starts an import that is not resumable, and sends it the frozen rows and then the rest of the file, in chunks of
1 MiB. The statement's own commit swaps the new indexes in. That commit has read the empty table, so a row that slips in fails the load and is never lost.
Nothing new is stored: the job is garbage when its statement ends without a commit, like that of any `ALTER TABLE`.

It is refused as before, with the reason, for a table that has rows, triggers or a checked key to itself, or is temporary; in a transaction; and with the feed on. `REPLACE` never takes this path.

## Traps

- An import reports a duplicate as error 1062, from whichever chunk is being sent. `IGNORE` would have made a warning of that, and gone on without the chunk. So it is reported as 50005.
- The first plan was a threshold of bytes. But a small node runs out of working memory long before 128 MiB, so the refusal itself is the signal.
- A refusal for memory comes after the row is written, and one for size before. Counting the rows that are moved tells which.
- The rollback undoes all of the statement's writes, and only the table's rows are moved. With `SET v = f(u)`, where `f` logs each row, a load of 36,000 rows succeeded and kept 2,796 of the log's.
  Triggers had been thought of, but stored functions were built at the same time. Such a load is now refused. Undoing only the table's keys would keep the log, but a function that reads the table would still miss the moved rows.

## Measured

One run each, on four cores of a loaded machine, with a secondary index of scattered values. Counts and sums through both indexes matched the file's.

| file | `--memory` | seconds | peak resident memory |
|---|---|---|---|
| 247 MB, 3 million rows | 8 GiB | 25 | 2.7 GB |
| the same | 1 GiB | 49 | 0.94 GB |
| 10.1 GB, 10 million rows of 1 KB that compress well | 8 GiB | 193 | 7.3 GB |
| the same, with the client killed after 5.8 GB | 1 GiB | 430 | 1.0 GB |

The last left the table empty and writable. Its node used a sixth of a core: the job was waiting for the uploads of its blocks.
