# No node started on a very slow store

With 4 to 7 s for each request, running nodes went on committing, but one that was restarted logged `cannot start yet` until the store was quick again.

**Cause.** Each try at testing the store had 10 s. That ended the [sounding](a-very-slow-store-counted-as-down.md) before it could be answered, so the node never learned longer deadlines.

**Fix.** Later tries get four minutes.

**Test.** `TestAVerySlowStorePassesTheTestOfAStartingNode`, at 4, 10 and 25 s.

**Cost.** In a long outage, a starting node repeats its warning every four minutes, not every minute.
