# Recovering an idle database to a time after it closed

**The problem.** A following backup makes no round of a closed database, so that database's periods ended when it closed. `varve recover --all --to TIME` brought back one database
of six, and at the target would leave out nearly all of 100,000. The backup needs a proof that the database had no commit up to that time. That its newest listed manifest is a released one is no proof.

| option | why not |
|---|---|
| Recover its last round, and say so | It is not exact: the last round may just have failed. |
| Trust a listing once it is 30 s old | A listing never decides anything. |
| Prove it in each pass, by creating the next manifest | 8,640 manifests a day for each idle database, and none is ever deleted. |
| Ask every node whether it has opened the database | A node that opened it, committed and died cannot answer. |
| Every opening tells the system database | Every failover would wait for the system database, which may be failing over too. |
| **Mark it in the system database, and bind its next owner to remove the mark** | Chosen. |

The system database is backed up with its history in each pass. So a mark that is still there at some time covers all the times before, at no cost for each database.

1. The round that finds the database closed proposes a mark, with a nonce.
2. It creates the database's next manifest, with `idleBefore`. A win proves that nobody had opened it, and every later owner inherits the field.
3. It makes the proposal a proof, by compare-and-swap.

An owner that finds `idleBefore` at its next commit replaces the mark before it serves. If that comes between steps 2 and 3, the swap fails. The field needs no clearing, since it stops matching at the first commit.

**Wrong guesses.** One write of the mark is not enough: before the manifest it is unproved, and after it a quick owner has already come and gone. And a mark that was simply deleted on waking could be proposed
again by a slower backup, and proved by the first. So no value recurs.

**Cost.** Two commits of the system database and one manifest when a backed-up database closes. One more commit when it next opens, which the first statement waits for, so it does not open while the system database is away.
Other openings, failovers and commits pay nothing. No node is told of these changes.

**Limits.** Only `--all --follow` backs up the system database as it goes, so the backup of one database still ends when that closes. A commit could be dated before the waking that preceded it, if two nodes' clocks differ.
So a recovery looks for the mark a second after its time, or at the end of the backup if that is sooner.

The tests are in `internal/tenant/lifecycle/idlebackup_test.go`. The protocol is argued here, and is not model-checked.
