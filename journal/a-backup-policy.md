# Backups as a stored policy

**The problem.** `varve backup --all --follow` asks about every database in turn. In a trial as an operator, that cost $3 a month for each idle database, and by arithmetic a pass over 100,000 would take 33 minutes, during which busy ones wait too. It also needs a process that stays up, and nothing warned if there was none.

Owners know when a database has commits, so they can make the rounds. What is hard is an owner that dies between a commit and its round, when no client asks for the database again. Somebody must know to open it, without looking at the other 99,999.

## The mark

| option | why not |
|---|---|
| Write "owed" before the first commit after each round | A commit would wait for the system database every 5 s. |
| Write "owed" at every opening | Every failover would wait for the system database. Setting a policy would need 100,000 writes before it held, and creating, restoring and recovering would each have to remember to write one. |
| Take it from etcd's list of open databases | etcd may be lost, and holds only advice. |
| Let the collector's looks find it | They are hours apart, and rest for days. |
| **Store the opposite: a proof that nothing is owed** | Chosen. |

The [idle mark](idle-databases-in-a-backup.md) already proves that a closed database has no later commit, and its next owner must replace it before serving. It now also carries the nonce of the policy whose backup is whole. A database is owed unless its mark has the present nonce.
So forgetting to write something causes a needless round, and never a missing one. A rename, a drop or a new setting replaces the mark in its own transaction.

Each node goes through the whole fleet once for each policy, in memory. From then on it reads an index of the marks that have no nonce, which has only open and owed databases.

## What it costs

`TestAPolicyForAFleet -tenants N` runs one node in virtual time, on two simulated stores of 50-200 ms with stale listings. Each database has one commit, and one more commits every second throughout. One run each.

| tenants | all covered after | requests for each | most open at once | the busy one's worst lag | an idle hour: requests for tenants; to the own store and the backup's in all |
|---|---|---|---|---|---|
| 100 | under 91 s | 39 | 66 | 6.1 s | 0; 732 and 1,980 |
| 5,000 | 243 s | 30 | 66 | 6.1 s | 0; 745 and 1,980 |
| 30,000 | 21 min | 85 | 7,790 | 6.9 s | 0; 727 and 1,977 |

Each run then recovered every database to one time, in a new cluster, and checked its contents. What an idle hour costs is the system database's own rounds, which extend every idle mark.
The largest run took 12 minutes of a core. We have not run 100,000. Its first pass was the only one to outlast the collector's interval of ten minutes. From reading, the collector then opened the new databases, which it leaves open until they are idle, and each got rounds meanwhile.

**An open database with no commits still gets a round every 20 s.** Without those, `recover --all --to` would refuse it for any time since its last commit. A mark cannot cover it, since its next commit would have to wait for the system database. So a tenant that trickles, and never closes, misses the target of $1 a month.

## Details, and wrong guesses

- **The first design kept a lagging database open**, as following does, so that its owner reports the lag. In a day's outage of the backup's store, every database that had been touched would have stayed open. The policy reports the lag of closed databases itself, so its pins do not say `following`.
- **A database that is opened only for a round is closed at once.** Left to `--idle-after`, the first pass would have had thousands open.
- **The three days are counted in the backup's manifest**, and not in the policy. Otherwise a round by hand with `--retain 10s`, or ending the policy and setting another, would have cut the history at once. Whoever can write to the backup's store can still delete it: that needs the store's own locks.
- **An adopted copy inherits the policy's row.** If a rehearsal on a copy made the next round of an idle database, the original's rounds would be refused from then on. So the policy names the adoption that it was set under.
- **Credentials are a profile's name in the URL.** A flag for the node would have allowed one set, and a secret in the system database would be in the very bucket that the backup is to outlive.
