# Fetches from cursors ignored the memory limit

An independent tester had 100 slow clients each fetch a 16 MiB image from a cursor. A node of 1 GiB reached 3.2 GiB.

A spilled block ended only with a row. A fetch read the whole block, copied it into a packet, and kept both for as long as its client took, at nobody's charge.

Blocks now have at most 64 KiB, and a fetch sends a row piece by piece. We first meant to charge the copies, but then the clients would have queued and been evicted for memory that nobody needs.
The cost: if the disk fails in the middle of such a row, the connection ends, since no error can be sent there.

Tests: `TestStalledFetchesKeepNoRows`, and `TestAFetchedRowMayFillItsPackets` for the framing.
