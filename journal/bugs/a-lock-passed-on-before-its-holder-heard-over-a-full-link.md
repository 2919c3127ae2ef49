# A lock passed on before its holder heard, over a full link

An independent tester held a lock through a node whose link to the owner ran at 1 Mbit/s, while other clients fetched large values. After a move, a second session had the lock 10 to 27 s before the first was disconnected. Release 0.3.0 did the same.

**Cause.** The end of the holder's stream queued behind the other streams' data. The owner waited for `CutLimit`, and took it that the other node had given the link up by then. But that node gives up only a connection that brings nothing.

**Fix.** The end that dialled numbers its pings, and the other sends them back through the same queue. A stream whose session has locks is closed once the last ping to come back is three failure timeouts old. So it has either seen the end, or given up, in time. An owner of 0.3.0 sends none back, and is treated as before.

The same tester showed it with no full link. With `--patience 10s` and a paused owner, the client's node waited longer than the successor's grace of 5 s. So the limit is at most 4.5 s, whatever the patience.

**Tests.** `TestAHolderBehindAFullLinkIsDisconnectedBeforeItsLockPassesOn` and `TestAStreamThatMustBeCurrentEndsHoweverPatientTheNode`.

**Cost.** A holder is disconnected whenever a round trip to its owner takes 2.4 s, even if nothing moves.
