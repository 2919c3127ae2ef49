# A recovery had the names and accounts of another time

Independent testers found that `varve recover` exited with 0 after it had:

- given a name the database that had it before `--to`, or only afterwards, or the one that `rename --replace` had dropped;
- brought back dropped users and old passwords;
- ignored `--to` for the names and accounts of a replicated bucket, or taken them from before a missing segment;
- worked out an age anew for each database;
- lifted `READ ONLY` and `read_only`.

And an interrupted first round of a replacement left `--all` with no database of that name.

## Cause

A backup had each database's history, but only a sample of the names and accounts for each run. A name was resolved by which backup reached furthest.

## Fix

| option | why not |
|---|---|
| Sample more often. | The window shrinks, and stays. |
| Put dated changes in the roster. | A second log, with its own replay, retention and check. |
| **Back up the system database like any other.** | Chosen. One function reads it as of a time, from a backup or a replica. |

It needs a pin in that database's manifests, which had kept the oldest format. Release 0.3.0 reads pins, so it still refuses a newer store for the right reason.

A backup of one tenant must not hold the others' accounts. So each backup's manifest also has the times at which each name stood for its database, from the records that `restore` uses. Rounds add to those, since the cluster forgets sooner than the backup does.

The command fixes its time once, and passes each database's settings of that time. Anything that is lacking gives status 1, lost commits in a replica included. A replaced database stands in for a replacement with no backup, with that status. A dropped one never does under `--all`, since the grants may be another tenant's.

A backup of 0.3.0 recovers what the samples on both sides of the time agree on, and names the rest. A change that was undone between two samples cannot be seen.

## Cost

A run of `--all` makes two rounds of the system database, or with `--follow` one every 5 s. The system database keeps its history for the longest retention of any database.

## Wrong guesses

The model found that the record of a rename ends at the database's last commit, which can be long before the rename. A last round that went by it left the time in between unrecoverable.

## Tests

- `tenant/lifecycle`: TestRecoveriesMatchAModel, TestABackupOfRelease030LeavesWhatItCannotTellToTheOperator, TestAReplicaSaysWhichNamesAndAccountsItLacks and TestOnlyAReplacedDatabaseStandsInForOneWhoseFirstRoundWasCutShort.
- `test`: TestRecoveryOfEverythingHasTheNamesAccountsAndSettingsOfOneTime, TestAnAgeIsFixedOnceForARecoveryOfEverything and TestAnOldBackupIsRecovered.
