# A recovery left out an account, and succeeded

- **Found by** an independent tester, who followed the runbook for a lost region.
- **How it showed.** `root@'10.%'` was left out of an empty cluster, with status 0. Triggers of that definer then failed with 1449.
- **Cause.** An account is not adopted if its user exists at any host, since it could take that one's logins, and every cluster has a root. That was printed, but counted as no loss, so that a repeated recovery could succeed.
- **Fix.** It is a loss unless that very account exists. So is a role that is withheld in a cluster with no database.
- **Test.** `TestRecoveryFailsIfItLeavesOutAnAccountOrARoleOfRoots`.
- **Cost.** The operator must make the account. Adopting it was not tried: its old password could lock out the command that is recovering.
