# Who may take a database

## The problem
The decision was made in five places, between calls to peers, etcd and the store, and could be tested only with real nodes in real time.
And it was wrong in a way that those tests did not show. Without etcd, a node that woke in the middle of a takeover duelled with its successor.

Reading the code found four causes.

1. **The verdict and the claim were apart.** A node asked the last claimant that it knew of, and then claimed on top of whatever manifest it met.
2. **Tenants follow the system database, and a woken node still seemed to have that.** Until the seals land it can renew its lease.
3. **A node that was only asking for a database answered that it served it.**
4. **Every takeover in five minutes counted as a sign of a duel**, and doubled the pause before the next, honest or not.

## Options
- **An order of precedence**, such as that the later claim always wins. Claims are ordered already. The trouble is that the loser makes a later one.
- **A fixed rest after being fenced.** It ends a duel, but a node whose successor dies at once would then sit out the rest.
- **Tie the verdict to the claim.** Chosen. `manifest.Claim` calls a guard before each try, with the manifest that the try would follow. The store's
  create-if-absent then guarantees that no unjudged claim lies between. It also took the separate look for the last owner, three round trips, out of every cold open.

The guard is `failover.Attempt`: facts in, and either the next question or a verdict out. The cluster and a node that serves alone share it.
A state machine that sent the messages itself would have had to know both transports. Findings expire after 5 s, for a node that is paused
between a verdict and its claim. A tenant is taken from a node that serves it only if that node says that it does not have the system
database. And takeovers count as a duel only until the other node is next heard.

## The simulation
Every node tries to open every database, again and again, whatever placement would say, through pauses, deaths, cuts and stale listings. Processes
are coroutines on virtual time, so a seed repeats exactly, and takes a millisecond. A node that is well must never be replaced, and after the
faults each database must settle on one owner. 20,000 seeds pass, and it catches three planted bugs: causes 1 and 2, and findings that never expire.

It runs the real decisions, but its store, network and etcd are models, and so is the code that carries the steps out. Placement's choice of a
successor, and the rescue of a node that has lost the store, are outside it.

Its first check was wrong. It asked that the newest claim name the serving owner, and failed when a successor died before sealing. The old owner
then serves on, safely, until it next makes a manifest, and one that only reads makes none. It now has both kinds of owner, and asks for exactly one whose log is not sealed.

## Nodes that start together
After a crash of the whole cluster, the first node to join etcd inherited every database in the directory. Nothing moves a quiet database, so
the others stayed empty. Moving them afterwards would cost each a handover and its warm cache, so a new node waits instead: until no member has
joined for a second, and then, once it serves, for up to 3 s for those that are still starting. With 420 tenants and three
nodes started 0.3 s apart, the fullest had 150, 149 and 156, against 420, 416 and 420. The price is that all were serving after 6.7, 6.6 and 8.2 s, against 4.8, 4.7 and 5.5.
Nodes that start more than a second apart are not helped.
