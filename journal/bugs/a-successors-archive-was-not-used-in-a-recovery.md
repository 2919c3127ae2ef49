# A successor's archive was not used in a recovery

- **Found by** CI, in `TestBackups`. Seed 182 failed in a few runs of a hundred, since goroutines race even in virtual time.
- **How it showed.** A recovery from a replicated bucket stopped some commits early, though an archive there held them. It did report the loss.
- **Cause.** After a failover, the successor archives its predecessor's last commits, and deletes their segments. The archive and the deletions had reached the replica, but none of the successor's manifests. The search left out archives of any epoch that no manifest named.
- **Fix.** It follows every archive of the database, since an archive holds only commits that were durable. It stops at two things that the old filter had kept away. One is a large value of an unnamed epoch, whose ID the recovered database would take for its own. The other is an archive that disagrees about the last commit followed, as after a segment was given up.
- **Tests.** `TestAnArchiveThatOvertakesItsOwnersClaimIsUsed` and `TestACommitThatWasGivenUpIsNotJoinedToThoseThatTookItsPlace`. Seed 182 is in `TestSeedsThatHaveFailed`.
- **Cost.** None for commits or reads.

**A wrong guess.** The excerpt of CI's log had no message, and listed every seed up to 151 as passed, except 150. So 150 was run 1,600 times, in vain. The excerpt had merely been cut there. The totals of failovers and deleted packs
put the failure among the last thirty seeds. The simulations now run without `-v`, so that a message follows its verdict.
