# A very slow store spoiled a planned stop

With 7 s for each request, a database did not close within its 20 s, and the next owner needed over two minutes to take it over. **Found by** a review.

- **Cause.** The node took 14 s to [learn that creates were slow](a-very-slow-store-counted-as-down.md), and a close then needs three requests. The next owner learned the same three times over: for creates, reads and listings.
- **Fix.** What a sounding shows now applies to every kind of request, until one of that kind is quick. A close gets 55 s if the store is known to be slow, and still 20 s if it is down.
- **Test.** `tenant/hosting` TestAPlannedStopOnAVerySlowStoreIsClean.
- **Cost.** On such a store a stop takes longer. The extra time ends 80 s after the signal, since a node must stop within 90. So at over about 10 s a request a stop still ends in a takeover, which loses nothing.
