# An upgrade did not see an older spare

Without etcd, `varve upgrade` passed beside a spare of the previous release. At the next failover that spare exited, and nothing served. **Found by** an independent tester.

- **Cause.** A spare is no member, and writes nothing to the store.
- **Fix.** It does ask the serving node about its claim four times a second. Those questions now carry the asker's cluster version. An upgrade listens for 2 s, and refuses if one lacks the latest.
  Remembering earlier questions instead would refuse an upgrade just after the spare had been stopped.
- **Test.** `test` TestUpgradeWaitsForAnOlderSpare.
- **Cost.** Without etcd, an upgrade takes 4 s longer. A spare that is paused or cut off at that moment cannot be seen.
