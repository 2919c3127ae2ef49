# New syntax reached an earlier build

During an upgrade from an earlier build of 0.2.0, a new node stored a trigger with `DECLARE x CHAR(1) BINARY`. Once an old node owned the database,
writes to the table gave 1602. When that statement or `ALTER USER USER()` was forwarded to an old node, the client got 50002.

**Found by:** who found it was not recorded.

- **Cause.** Only release 0.1.0 was kept from storing syntax that it lacks. And a node closes a link on which it is sent a statement that it cannot parse.
- **Fix.** The parser marks such a statement. It gives 1235 if it would go to an earlier build, or be stored before the cluster version `LateSyntax`.
- **Tests.** `TestARoutineThatAnEarlierBuildCannotParseAwaitsTheUpgrade` and `TestAnEarlierBuildIsSentNoSyntaxThatItLacks`.
- **Cost.** A cluster version.

## Again, with release 0.3.0 as the owner

A review found that the mark had gone with that cluster version. `LOAD DATA ... TERMINATED BY 0x09` made an older owner hang up, which cost the transaction.
The grammar now sets `Statement.NewSyntax` wherever it takes what the previous release does not, and the one place that forwards refuses such a statement until `varve upgrade`.
None of that syntax can be stored. The test is `expectNewSyntaxRefused`, in TestUpgradeForwardsValuesIntact.
