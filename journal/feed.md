# The feed

A tenant could not feed a search index or a warehouse, and had no way back to MySQL but a dump. [The feed](../docs/feed.md) gives each database a MySQL binary log.

The log's records could not be turned into one. They have each key's last write, in key order, with no old values. Text keys are collation weights, so a
delete does not even yield its primary key. `TRUNCATE` clears a range, and DDL leaves no text.

## What a record holds

A record may now end with log data, which never reaches the memtable. It has the transaction's **notes**: each change of a row, in order.

| question | chosen | the alternative, and why not |
|---|---|---|
| Where do old rows come from? | The writer has the old row in hand. Notes are a list in the write set, so a savepoint costs a pointer. | Deriving them at commit from the final writes loses the order. A replica with a unique key then cannot apply a swap of two values. |
| What if a write changes after it was noted? | The commit compares each key's last note with its write, and conflicts if they differ. The same search lets the note point at the write, so no new row is stored twice. | Trusting the callers: a future shortcut for increments would corrupt replicas silently. |
| Stored rows, or events? | Stored rows. Making events takes about 3 µs a sale, which a reader pays and a commit does not. Large values stay in their blobs. | Events in the log would put each image there, twice for an update. |
| How does a reader know the schema? | Each commit describes the tables that it changes, in about 20 bytes a column, which a group's compression shares. | Reading the catalog as of the commit means replaying the log from a checkpoint at each connection. |
| How does a writer know that the feed is on? | It reads a key, and so is validated against the switch. Once a node has read "off", writers skip that read. Turning it on makes the open transactions conflict. | Always reading the key adds to every transaction's read set. |

Turning it on takes two commits, since a commit cannot hold its own number: the second records where the period began.

## Positions

A GTID's number is the commit's own, so Varve's internal commits are sent as empty transactions. Counting only clients' commits would have needed a counter in every record, set under the commit mutex, after the record is encoded.

Offsets were harder. These options were reasoned about, from how a replica adds up the lengths of events, and not built:

| files | why not |
|---|---|
| one for each commit | A replica begins a new relay log at each. |
| invented offsets | A replica that reconnects asks for the sum of the bytes that it has received. |
| fixed runs of commits, with true offsets | `SHOW MASTER STATUS` would have to encode the run so far, large values included, and the run's start may have expired. |

So a file is named for its first commit, **may begin anywhere**, and has no end. The position after any commit is offset 4 of the next one's file, which costs nothing.
Offsets within a file are true, and a reader that comes back to one has the file encoded again up to there. Readers are sent on every 64 MiB to bound that, and every five seconds so that
`SOURCE_POS_WAIT` returns. The price is that no event's length may ever change. A test pins some offsets, and each commit records its database's name, so a rename moves none.

Vitess's makers are used for the events around commits. Its table map has no signedness or primary key, its query no `sql_mode`, and its GTID no server version, so a commit's events are made here.

## Measurements

`go test -tags gms_pure_go ./test -run '^$' -bench Feed -benchtime 1x` runs the main job at 5,000 commits/s for 20 s, on a store of 50-200 ms. The cases ran side by side on an idle machine of 32 cores,
with the node, the store and the clients of each on the same cores. Each cell lists every run. In the second series the machine's host was busy: its cores waited 69, 88, 239 and 464 s in all, against 40, 10 and 12 in the first.

| 8 cores each | off | on | on, two readers | the same, with an image in 0.2% of sales |
|---|---|---|---|---|
| node's CPU, µs a commit | 781, 783, 786 | 798, 797, 792 | 810, 797, 803 | 855, 808, 805 |
| p99, ms | 237, 168, 165 | 264, 174, 163 | 195, 166, 225 | 232, 162, 162 |
| from `COMMIT`'s return to a reader, p99 ms | | | 31, 49, 21 | 574, 396, 456 |
| catching up, thousands of commits/s | | 93, 82, 96 | 98, 80, 92 | 57, 62, 58 |

| 16 cores each, archives fetched ahead | off | on, two readers |
|---|---|---|
| node's CPU, µs a commit | 849, 867, 866, 915 | 892, 961, 981, 978 |
| p99, ms | 168, 163, 189, 484 | 169, 236, 525, 766 |
| to a reader, p99 ms | | 18, 23, 30, 93 |
| catching up, thousands of commits/s | | 96, 108, 106, 82 |

- **CPU** rose by 2-4% and by 5-13%, against a target of 15%.
- **p99 within 5% is not shown.** It was within that in three pairs of seven, and 36% or more worse in the other four. The case with the feed off varied as much by itself. It needs longer runs on a quieter host.
- **The delay** met 50 ms in six runs of seven, and misses it by far with images. A blob is not cached when it is written, so a reader fetches it, and later commits wait behind it. Keeping an upload's bytes until readers have had them would cure that, and is not built.
  A reader fetches up to 64 blobs at once. One at a time was not measured: it could not pass eight a second, and this load has ten.
- **Catching up** is about at its target of 100,000, over only 125,000 commits, of which the first request to the store is a fifth. A day of log was not tried. A reader takes 5.5 µs of CPU a commit, so one goroutine's limit is 180,000.
  At first half of its time was spent waiting for the store. Fetching the next archives meanwhile took 96,000 commits from 0.82-1.00 s to 0.61-0.79 s, by itself, on four cores of a loaded machine.
  What is left is decoding rows (29%), checksums and the socket (22%), decompression (16%) and parsing records (11%). Nothing is shared between readers.

### On the last build

`ce5e0258` ran three times on 8 cores for each case, beside another benchmark. The host withheld 10, 11 and 1% of the time.

| | off | on, two readers |
|---|---|---|
| node's CPU, µs a commit | 663, 646, 666 | 687, 668, 694 |
| p99, ms | 392, 188, 156 | 305, 192, 161 |
| to a reader, p99 ms | | **91, 94, 73** |
| catching up, thousands of commits/s | | 83, 104, 139 |

**The delay has grown, and now misses its target** even in the quiet run. We did not trace that.

## What the real clients found

The encodings of values were right the first time. The surprises were all around them.

- A replica refuses `CREATE TRIGGER` without a `DEFINER`, even if the event names its invoker, which I had guessed would do. The text now always has the definer that Varve chose. That also keeps a tenant who wrote `DEFINER=root@localhost` from becoming root on the replica.
- A GTID whose flag says "only rows" stops a replica at `CREATE TABLE ... SELECT`. Plain DDL had passed with that flag.
- A default of `(CURRENT_USER())` is the same for every row, so the test for volatile defaults let it through, and the replica stopped. `(CONNECTION_ID())` is of the same kind. Both are refused.
- Equal tables prove little about old rows, since a replica finds a row by its key. So one test compares the feed, row by row, with the replica's own binary log. It showed that MySQL strips the padding of `BINARY`.
- Two failures were the test's. `mysqlbinlog` gives up on an event at a spatial value, in MySQL's own log too. And a dump makes a string of a date in a JSON document, in MySQL too, so a replica cannot find that row in a table without a key.
  A table for each test value showed that no other value does that. The test now lets that value into that table only once the dumps are taken.

## Definitions that changed rows in silence

A review ran about seventy unusual sequences of DDL into a MySQL replica, and compared the tables. A statement's text is enough only if it decides every value. Three kinds did not, and are now refused while the feed is on.

| statement | what went wrong |
|---|---|
| `MODIFY n INT AUTO_INCREMENT`, over NULL or 0 | Only a *new* such column was refused. With `auto_increment_increment = 5` Varve gave 1, 6, 11 and the replica 1, 2, 3. Sending the variable would not do: a table without a key was numbered in another order. The refusal follows the scan, since the documented way round must still work. |
| `ADD d TEXT DEFAULT (DATABASE())`, from another database | The replica filled in the feed's database. |
| any rewrite of a table whose stored generated values are an earlier release's | It corrects them, with no rows in the feed. This one was found by reading. Noting each correction would need a job to write notes, so the table must be confirmed first. |

The same review sent 24 clients at one row with the feed on, and replayed their transactions in MySQL in the feed's order. Every answer agreed, and each old row was the new row before it.
