# An upgrade stopped the replicas of a feed

- **Found by** an independent tester, before the release.
- **How it showed.** `varve upgrade` runs `ALTER TABLE t WITH VALIDATION` on each table with computed values. A MySQL replica stopped at it.
- **Cause.** The text went into the feed, and MySQL refuses that clause by itself. No earlier upgrade had met a feed.
- **Fix.** The feed has an `ALTER TABLE` with no clause in its place.
- **Test.** `TestFeedCarriesAValidationAsMySQLWouldAcceptIt`.
- **Cost.** None.
