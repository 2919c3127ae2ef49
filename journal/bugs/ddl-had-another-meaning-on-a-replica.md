# DDL had another meaning on a replica

- **Found by** an independent tester.
- **How it showed.** A replica had other values after `TEXT DEFAULT ''`, `CHAR` to `BINARY`, `CONVERT TO` of accented members, a version comment that Varve skipped, a default under another `SET NAMES`, and `TIME` to `YEAR`. It stopped after `ENGINE=MyISAM`, an `ALGORITHM` that only Varve has for that change, a foreign key in `CREATE TABLE ... SELECT`, and `CONVERT TO` beside a `MODIFY`.
- **Cause.** The feed passed on words that Varve had ignored. Its guard for `TIME` tested the library's type, which Varve does not use.
- **Fix.** What Varve ignores is left out of the feed. The others get 1235 while the feed is on.
- **Test.** `TestFeedTellsAReplicaAllThatItNeeds` and `TestFeedRefusesWhatAReplicaWouldComputeOtherwise`.
- **Cost.** More refusals with the feed on, each with a way round.
- **A regression.** InnoDB refuses a table of over 8 KB of fixed columns, which MyISAM took, so leaving the engine out stopped the replica there. A review found that. To keep the engine would stop the replica at any transaction that mixes the two, which is commoner.
  So while the feed is on, a table that InnoDB would refuse gets 1235, whatever engine it names. `TestFeedRefusesJustTheTablesThatAreTooWideForAReplica` finds MySQL's limit beside each type, and requires the same byte of Varve.
  The sum is that of InnoDB's default row format, and says nothing of single rows.
- **Still open.** A second tester stopped a replica with each of those: a declared `ROW_FORMAT=COMPACT`, and a full row of 40 short `VARCHAR`s. The second needs a check of every row that is written, which has not been tried.
