# Packs that were back went on being reported as corrupt

Several packs gave 404 for over half a minute, and then returned. An hour later scans still failed, and a checkpoint put sound subtrees in quarantine.

- **Cause.** When a finding of corruption was five seconds old, one read was allowed to try the store, and that at once made the finding new for all others. A scan or a checkpoint reads many pages of a pack together, so most got the old error.
- **Fix.** A finding is renewed only when a try has failed. Until then every read tries the store.
- **Cost.** While an object stays bad, the reads that arrive during one round trip in every five seconds each send a request, where one did.
- **Tests.** `TestAScanSucceedsOnceThePacksAreBack`, `TestACheckpointQuarantinesNothingOnceThePacksAreBack`.
