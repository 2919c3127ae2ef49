# A dropped database stayed in the disk cache

Only eviction removed entries, so on a disk with room a dropped tenant's images stayed for ever, in clear, across restarts.

Each node now compares the owners of its cache's files with the databases that have names, every three seconds and with no request. A message at the drop would have missed the nodes that were down.
A spare has no copy of the names, so it reads them from the store every ten minutes, if its cache has anything. Files mix databases, so a purge copies the others' records out and deletes the file, one file at a time.

The hard case is a copy. A branch reads its source's objects under the source's ID, and the usual end of a restore is to drop the source. To purge it then would empty the cache of the database that has just gone live.

| option | why not |
|---|---|
| Purge only once the store has erased the database | Safe for copies, but it takes 14 days, and never happens while one copy lives. |
| Purge everything at the drop | The restored database starts cold. |
| Ask the copies' ledgers which objects they share | Exact, but every node would read the ledger of every copy. |
| **Purge at the drop if no living copy pins it; otherwise purge what goes unread for a day** | It costs a copy one miss for each page that it reads less often than daily. |

What the source wrote after the copy was made is never read again, and so goes within two days. Deleted rows of a database that lives on still stay until they are evicted.
A file is unlinked and not overwritten, so a discarded disk must still be encrypted or wiped.

The tests are in `cache/purge_test.go` and `server/purge_test.go`.
