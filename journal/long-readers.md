# Long readers

## The problem

A snapshot is a checkpoint's tree under one or two memtables. It kept those memtables alive after they had been checkpointed, and
when all old snapshots on a node held half as much as the live memtables may, the oldest were cut off. So a neighbour's load and a
dozen readers ended a running dump with "snapshot expired". A dump of 2 TB takes hours, and could hardly ever finish.

## Options

These were compared on paper, and only the last was built.

| way | why not |
|---|---|
| Slow the writers until readers finish | One idle session would stop a node. |
| Write the memtables to local disk | The disk may vanish, and it needs a second sorted format. |
| Make a checkpoint for each reader as it begins | A reader does not say that it will be long, and 5,000 short ones begin each second. |
| Write a reader's pages when its memtables are taken | The work falls on the checkpointer, just when memory is short, for readers that may never read again. |
| **Replay the log when the reader next reads** | Chosen. |

The store has all that is in a memtable already, in the archives, and AS OF already knows how to lay a stretch of log over a
checkpoint in scratch packs. So a snapshot holds its checkpoint and that log against collection. When the node takes its
memtables, nothing else happens. The reader's next read waits while at most two memtables' worth of log is replayed, and a
scan goes on from its last key. A node replays for two readers at a time, so the memory for it is bounded too.

A transaction that writes does not do this. It takes a newer snapshot and validates its reads, as before, which is far cheaper.

## What it costs

- One pause for the reader, about as long as a checkpoint, and as many bytes in scratch packs. They are deleted when it ends.
- A session that is forgotten inside a transaction now holds one checkpoint, and all images deleted since, until it is
  disconnected. Before, it did so only on a node with memory to spare.
- A reader still ends if its database moves to another node.
