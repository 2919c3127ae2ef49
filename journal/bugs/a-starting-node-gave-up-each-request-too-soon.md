# A starting node gave up each request too soon

`make promises-azure` failed once more after [the first fix](a-starting-node-swamped-a-starved-store.md): a restarted node's test of the saturated emulator timed out for 70 s.

- **Cause.** A new client gives a first try 3.25 s. The first fix gave retries longer, but only once the store had served a request of that kind. A store that takes 4 s for everything served none, since each was given up first.
  So the test's 38 creates were sent again and again, and after 10 s the whole test started over. Each later step then had to learn the store's slowness again, if one quick reply had come meanwhile.
- **Fix.** A starting node first waits for one answer, which shows that the store is not down. After that each try gets 30 s, so nothing is sent twice, and the client keeps what it has learned of the store's time.
  That replaces both the special case for retries and the first try that was cut short.
- **Test.** `server` TestAStartingNodeSendsASaturatedStoreNothingTwice.
- **Cost.** Every start takes one more trip. A connection that goes silent in the middle of the test can cost 30 s.

On virtual time, over 20 seeds, as the median and the worst:

| the store takes | before | creates | after | creates |
|---|---|---|---|---|
| 1-5 s | 21, 27 s | 57 | 19, 23 s | 40 |
| 0.5-10 s | 32, 52 s | 68 | 29, 36 s | 40 |
| 4-5 s, and one in ten 5 s more | 57, 64 s | 316 | 30, 35 s | 40 |
| 4-8 s | 56, 61 s | 308 | 37, 42 s | 40 |
| one request at a time, 0.5 s each (one run) | 42 s | | 22 s | |

The failed run's logs were not kept, so this is the mechanism that fits its symptoms, and not a replay of it. What is left is six trips in a row. A store that takes over 10 s for each still keeps a node out for a minute.
