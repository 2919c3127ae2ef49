# A quiet node took its clock's error with it (partly open)

A node was frozen for 700 ms, committed once, and ended. The one date that it heard was too coarse to show the freeze, so a restore to a moment in the freeze had that commit.

- **Cause.** Only a restore or a backup sounded the clock, and only the clock of the node that had the database then.
- **Fix.** A node with a peer [learns of the freeze](../peers-as-clocks.md) before the statement runs. Any node sounds its clock a second or two after commits that no replies have borne out, at most every 10 s, and when it stops. A doubt that arises between commits is now stored at once.
- **Test.** `TestAQuietNodeLeavesNoShortFreezeUnseen`.
- **Cost.** About 2.7 requests for each sounding, and about a second at a stop.

## What remains

A node with no peer may crash between its acknowledgement and the sounding. Until the crash it has then received the same bytes, at the same readings of its clocks, as a node that was never frozen, and it leaves the same objects.
So a cure must either delay every acknowledgement, or refuse the same restores after every crash. We built both.

| cure | result |
|---|---|
| [Sound the clock before each acknowledgement](../patches/sound-before-each-acknowledgement.patch) | On a store of 50-200 ms, in virtual time, a quiet node's median commit went from 77 to 784 ms, and its p99 from 154 to 2,292 ms. The dates tick once a second, so no way of asking is much quicker. |
| [Have a successor doubt the last second before a crash](../patches/doubt-the-last-second-of-a-crash.patch) | `TestEverySecondOfABusyDatabaseRestoresBesideEachService` fails. With right clocks, every crash would leave for good the very seconds that one most wants to restore. |

A `file://` store has no second clock, so [there no cure can exist](../what-a-node-cannot-know.md#an-error-that-no-witness-sees).
