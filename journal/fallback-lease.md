# When only the system database's prefix is out

## The problem
A node uses its copy of the names and accounts for 30 s, and a `REVOKE` outwaits a node that it cannot tell. With the store refusing only the system database's prefix, its owner could not renew its lease, so no copy could be renewed.
All 30 tenants of a trial stopped for 38.5 s of a 60 s outage, though their own logs were sound.

If nobody can commit to the system database, no `REVOKE` can return, and the copies are right. But a node only knows that *it* cannot. Another may reach the prefix, take the database over, and outwait it.

## Options
| | why not |
|---|---|
| Let admitted sessions go on for a set time. | It weakens `REVOKE`, or makes it wait as long. |
| Ask the peers, or etcd, whether there is a new owner. | Safety would depend on them. |
| Look for a marker of changes under another prefix. | A 404 proves nothing. Only a create that wins does. |
| Put each revocation in the log of every database that it concerns. | `DROP USER` of a global account opens 200,000 databases. |
| A chain of slots for each node, which a `REVOKE` seals when it cannot tell that node. | 400 chains. And one that commits and then crashes before sealing never takes effect there, where today it does in 30 s. The dates of drops rely on that. |
| **One chain, for the owner.** | Chosen. It costs a listing and a PUT for each takeover, and nothing for a change. |

## The proof
The owner already knows every change that it has tried. All that it lacks is proof that no successor has made one. So it keeps a second lease, under `system/lease/`.

1. A new owner wins the next slot before it changes anything. It counts every listed node's 33 s from then, and drops none from the list earlier.
2. It then reads the system database under its ordinary lease. Without this, an owner that was paused before step 1 could win a slot *after* its successor's, and believe itself the last.
3. To extend a node's copy, it wins the slot after its own last. Slots have no gaps, so no successor had done step 1 when it first asked for that slot. Once it loses a slot, it never extends again.

It refuses a copy that lacks any change that it has tried, even one in doubt. An extension is therefore exactly as good as a read, and no promise changes.
One slot answers all nodes for 3 s, which they take off their 30. Release 0.2.0 takes no slot, so nothing is extended before `varve upgrade`.

A retry that finds its own bytes in a slot proves only the time of the *first* try. That, leaving out step 1 or 2, and an extension past a change in doubt are planted bugs.
None of this has been model-checked.

## Result
The same trial, once, on three real nodes. Commits in each 5 s, through the outage and for 10 s after it:

| | |
|---|---|
| before | 301, 297, 300, 301, 181, 41, 3, 0, 0, 0, 0, 0, 270, 300 |
| after | 299, 302, 299, 299, 299, 302, 298, 300, 300, 300, 298, 302, 299, 300 |

## What it does not cover
Tenants still stop after 30 s if the owner also dies, or if a change was under way when the outage began, or began in the 2 s before the lease lapsed. A cluster that signs tenants up all the time will often have one.
Later changes fail at their first read, and so leave no doubt. A node that was idle through the last change cannot catch up either.
To pass over changes that only give, such as `CREATE DATABASE`, would narrow this. It was left out, since the rule would no longer be "as good as a read".

There is one new dependency: after a takeover, changes wait until `system/lease/` has taken one write.
