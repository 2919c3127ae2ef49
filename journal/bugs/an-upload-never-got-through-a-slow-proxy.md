# An upload never got through a slow proxy

Behind a proxy that passed on 40 KiB a second, an upload of 4 MiB started over for ever. **Found by** a review.

- **Cause.** The proxy's socket takes the bytes early, so no progress shows. Deadlines then grow only while the store answers other requests, and a quiet node has none.
- **Fix.** After twelve timeouts, each try of a large request has a read of a missing name beside it. If that is answered, the deadlines double, to a minute for each MiB.
- **Test.** `objstore` TestALoneUploadGetsThroughASlowProxy.
- **Cost.** If a store swallows uploads for over a minute but answers reads, a quiet node can be a minute for each MiB late to notice the end of that, as a busy one already was.

## Still open

**The first tries time out.** Giving a body that has moved for some time that long again did not help: the proxy's buffer took the whole body within about two seconds.
It also kept a dead connection for longer, which failed TestABadConnectionIsGivenUpThoughItHasMoved. One try cannot tell such a proxy from a stuck server.

**A link of 6 KB/s stalls the log.** Tries that were given up stay in the link's queue, and new ones are sent faster than it drains.

| attempt | commits of 100 KB in 30 minutes, of 5 |
|---|---|
| none | 1 |
| one try at a time, after a run of failures | 1 |
| that, and deadlines that double whether or not the store answers | 3 |
| the read above, and a minute for any upload over 16 KiB | 3 |

Each commit starts with short deadlines again, and its hedges fill the queue for minutes before any times out. The longer deadlines would also delay the end of every ordinary outage, so none was kept.
A fix needs the log to estimate the link's bandwidth before it hedges.

**Many databases stall on a wider link.** An independent tester gave 16 databases a writer each, with rows of 60 KB, on a link of 1 Mbit/s. We built turns for the whole node:
once logs are overdue, each sends one large try at a time, and the number that run together grows and halves as in TCP.

| attempt | commits in each 20 s |
|---|---|
| none | 2, 17, 0, 0, 0, 2 |
| turns, once two logs are overdue | 1, 18, 0, 0, 0, 0 |
| turns, once one is | 2, 16, 14, 0, 1, 5 |
| that, with no shared log | 16, 7, 9, 1, 0, 0 |

The first guess was wrong, since the databases shared one log. The second doubled the commits and still stalled, so it was not kept. A trace showed that archives and packs of under 256 KiB, and their hedges,
also fill the link and time out together. The shared log is then replaced for want of archives, and all 16 write their packs at once. A fix must bound all the bytes in flight, and not only the log's.
