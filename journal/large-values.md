# Large values

An image commits with its row, but must not pass through the log, which carries each byte several times,
nor sit in a leaf, which is rewritten when a neighbour changes.

## Where the line is

A value over 64 KiB goes to a blob. Lower, and an ordinary TEXT or JSON column would cost a PUT to write and
50-200 ms to read. Higher, and an update of any column would log more. We did not measure other thresholds.
A row of many values just under the line would still pass the tree's limit of 4 MiB, so the largest go to
blobs until 256 KiB remain. The largest value is 256 MiB, which we stored, crashed on and read back.

## A ref is reused only by the row that holds it

A row is read with a stand-in for each blob, which fetches on first use. Stand-ins travel: into user
variables, other tables, other databases, later transactions. Storing the ref of a blob that nothing has kept
alive would lose it to the collector, and another database uses the same ids for other bytes.

Stamping each stand-in with its database, transaction and attempt would let `INSERT ... SELECT` share
blobs, but safety would rest on that bookkeeping through every replay and rollback. The rule we chose needs
none: a ref is kept only if the row being replaced, read again in this transaction, has the same id, size and
checksums. Anything else is fetched and uploaded anew. So an UPDATE of other columns, a new primary key and
a table rewrite move no image, and a copy of a row copies its image.

## What fetched them anyway

A trial had shown that go-mysql-server leaves a stand-in alone when other columns are updated. That was
luck: it compares the old row with the new from left to right, and stops at the first difference. With the
image to the left of the changed column, or with no change, it would fetch it. Updates now get column types
that compare refs. A test counts the store's requests through such statements and allows none for blobs.

We then ran some sixty expressions on a stored value and on the same value in a variable. `MD5`,
`TO_BASE64` and `COMPRESS` panicked on a stand-in, `GREATEST` and `JSON_QUOTE` failed, and `JSON_ARRAY` and
`CONVERT ... USING` silently gave wrong answers. Listing the bad ones would break with the next release, so a
plan now fetches the arguments of every function but `LENGTH` and `ISNULL`.

Fetched bytes are held weakly. An expression that asks twice fetches once, and rows that wait in a sort do not pin their images.

## Later: parts of a value, and reading ahead

These are single runs through PyMySQL on a loaded machine, with a new node and a store of 50-200 ms.

| cold | before | now |
|---|---|---|
| `LEFT(image, 4)` of 200 MiB | 1.08 s, 100 GETs, 200 MiB | 0.16 s, one GET, 2 MiB |
| `MD5(image)` of 100 rows of 2 MB | 15.6 s, 100 GETs | 0.94 s, 100 GETs |
| `image` of 100 rows of 100 KB | 12.3 s, 100 GETs | 0.72 s, 100 GETs |

The first row is the gain of reading parts, and the others of reading ahead. A chunk is the least that can be fetched, since the ref has no finer checksum.

| how to read ahead | |
|---|---|
| The planner works out which values will be read. | It would have to know that `LENGTH`, `IS NULL` and the other branch of an `IF` read none. Not built. |
| The scan fetches the values of its next rows. | It knows nothing of the filter, sort or `LIMIT` above it. Not built. |
| **Rows are batched just below the expression, and reading one value starts the same part of the next ones.** | Chosen. It is a kernel's read-ahead, and reuses the batches of joins. |

Nothing is batched until a row has waited for the store. The window doubles with each trip, up to 128 values or a twentieth of working memory, and halves for each value that is passed over.
None of the 13 queries in `TestAScanReadsColdLargeValuesAhead` wasted a request. A fetch that fails counts only if its value is then asked for, or a corrupt image beyond a `LIMIT` would fail the query.
Statements that write are left out, because we had not shown that a trigger cannot change a row that waits in a batch. So `INSERT ... SELECT` still copies eight cold images a second.

## Later: uploads

**An upload is cached** on disk, in the queue that downloads use, and so takes no more from the rows than they can. It could still have filled the disk's write buffers, so chunks may have only three quarters of those.
What the disk cannot take is dropped: after a burst of 100 images of 2 MB, 23 had to be fetched.

**A commit with a 2 MB image takes 238 ms at the median, and the target of 200 is missed.** That is 55 commits on a loaded machine. It was 283 before [the log raced](raced-commits.md).
Two trips are in a row: the chunk's PUT, which is 125 ms and 22 for its bytes, and then the log's. Simulated, that floor is 227 ms, or 242 on a busy log.

| to go below it | median | |
|---|---|---|
| Send chunks while the message arrives | the same | Such an image is one chunk, and arrives in 2 ms at 10 Gbit/s. It would help a large value from a slow client, but would write to the store before the statement's privileges were checked. Not built. |
| Smaller chunks | worse | Two halves save 11 ms of transfer, and the slower of two PUTs costs 31. |
| [Three PUTs of the chunk at once](patches/raced-images.patch) | 227 ms, of 85 commits | It lost: about 11 ms, which is within the noise, for three times the bytes. |
| Write the record beside the chunk | 148 ms, simulated | A successor would have to prove a chunk absent by sealing its name, and then drop that record and all after it. So every later commit would wait for the image. Not built. |

We had expected 184 ms of racing. But copies of one create share a name, so the one that succeeds is the first to *land*, and not the first to be answered. On virtual time that took 109 ms, where the quickest of three takes 84.
Taking a 412 for success would recover the rest, but would acknowledge a commit on the store's word that it has bytes which nobody has read back. Copies under different names would need a new format of ref.

**Memory bounded the rate.** An autocommit `INSERT` holds its packet through both trips, and a database's packets had 2.25% of `--memory`. At 8 GiB that is 180 MB for 0.28 s, or 640 MB/s.
A larger fixed share would endanger a node whose caches are full, so packets borrow an eighth of what the live heap leaves free, short of a margin. An argument that is nearly all of its message is no longer copied out of it.
That leaves one copy on the way to the store, into the chunk's envelope, and one for the cache.

**The target of 1,250 MB/s is not shown.** We ran 200 connections of 2 MB inserts, with `--memory 8GiB`, for 2.5 s after 1.5 s of warm-up. Node, store and client shared four cores of a loaded machine, and the builds took turns.

| | MB/s | the node's CPU, ns a byte | peak memory, GB |
|---|---|---|---|
| before | 533, 558, 577 | 2.3, 2.6, 1.3 | 2.0 to 2.4 |
| borrowing, one copy fewer, and cached | 680, 669, **442** | 3.0, 3.3, 5.7 | 3.6 to 4.3 |

The old build sits near the bound that its packets set. We take the new one to be bound by those four cores, and by first touching more memory in so short a run, but did not profile it.
Caching adds a copy, a checksum and a write to disk. We did not time the three changes apart, nor on an idle machine, and that is the next thing to do.
