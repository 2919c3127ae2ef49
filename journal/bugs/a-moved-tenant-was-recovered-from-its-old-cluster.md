# A moved tenant was recovered from its old cluster

- **Found by** an independent tester. It came with the history of names in backups, and 0.3.0 did not have it.
- **How it showed.** A tenant was moved, and its new cluster backed it up to the same URL. `varve recover shop` gave the database from before the move, with status 0.
- **Cause.** Holders were ordered by when they got the name. Each cluster says that its first holder has had the name since time 0, so the newer database came first if the old cluster had had an earlier holder.
- **Fix.** A holder that still has the name counts from when the backup entered it, if that is later. If two clusters both went on committing, the recovery asks for an ID.
- **A second tester broke that**, with a left-over that was first backed up after the new cluster's database. Now no holder is given if another had the name at the same time, and has a later commit.
- **Tests.** `TestAMovedTenantIsRecoveredAsItIsOnItsNewCluster` and `TestANameThatTwoClustersHaveIsNotGivenTheOneThatWasLeftBehind`.
- **Cost.** None. The model of recoveries has one cluster, which is why it missed this.
- **A third tester broke that.** For a time that both clusters claimed, the one with the later commit was given. That could be a database recovered to an earlier time, or a left-over in which `AS OF` had made an empty commit.
  Such a time now needs an ID, unless the rival's rounds had ended before it, and before the other's last commit. Test: `TestATimeThatTwoClustersClaimNeedsAnID`.
