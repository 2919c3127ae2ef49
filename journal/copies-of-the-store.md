# Keeping a copy of the store out of the cluster

**The problem.** A joining node [compares stores](bugs/a-node-with-a-copy-of-the-store-joined.md) with a member, by a contest for one new name. If no member answered within
8 s it was admitted anyway, because it might be the node that had to replace them. A recovery drill with a copied configuration could so put a backup into the live cluster, and a database
that moved between the two stores was damaged. Reading the code showed a second way in, which the known issue's test did not cover. Members that are paused for 3 s lose their
entries in etcd, and the copy then found nobody to ask.

Two wishes conflict. A node must not serve until its store is proved to be the cluster's. And after a loss of power nobody is left to prove anything, yet the cluster must start.
To the joining node, members that are paused and members that have lost power look the same.

## Options

| option | why not |
|---|---|
| Always wait for a contest | No cluster would start after a loss of power. |
| Wait only for nodes that are in etcd now | It misses members that are paused, or cut off from etcd, for over 3 s. |
| Have members leave a fresh object in the store, and its name in etcd | A copy that is made later has the object. To renew it often, an idle cluster would have to send requests. |
| Compare before each move | The copy would have acknowledged commits by then. Nothing says which of the two should stop. |
| Admit only the same address | One store has many addresses, such as an endpoint in each zone. And one address, such as `localhost:9000`, can name two stores. |
| **Wait for a contest, and let the address decide only who is waited for** | Chosen. |

## The rule

etcd keeps a hash of every endpoint, bucket and prefix by which a node has served. The joining node asks the members, and then the nodes of the roster that are no longer members. One serving node that loses the contest
admits it, and any node that wins refuses it. Otherwise it goes on asking until each node has answered or is excused (`placement.Witness`).

| the other node | this address has served | it has not | none is on record |
|---|---|---|---|
| is up, and serves | wait | wait | wait |
| is in etcd, but silent, cut off from the store, or starting | go on | wait | wait |
| is only in the roster, and silent | go on | wait | go on |
| is only in the roster, and its port refuses connections | go on | go on | go on |

So a restart waits for no dead node, beyond [a few seconds](#a-wait-for-the-silent). If no serving node has vouched for the store, [etcd has the last word](#when-nobody-is-left-to-ask).

A healthy join costs four PUTs. 0.2.0 answers contests already, and ignores the new keys.

## Traps

- A node used to enter the roster as soon as it reached etcd. A copy with a copied `--name` would so have overwritten the only trace of a paused member. A node now enters when it begins to serve.
- The check of the cluster's secret came after the comparison. To a node with a wrong secret every member is silent, so it would have waited instead of saying what was wrong.
- My first rule excused every node if the address was known. That would have admitted a copy at `localhost:9000` beside members that were merely slow.
- A new address at first erased all the others, even those that nodes starting beside it had just recorded. Of four first starts of three nodes with an endpoint each, on a store with slow requests, two lost an address.
  Its node, restarted while the others were paused, then waited for them. No address is erased any more.

## Kin: a proof for each pair

If no other node can answer, the joining node has only etcd's record to go by. So it serves a copy that has the very address of the original, or if etcd has been emptied, or if a firewall rejects
its connections to nodes that have also lost etcd. Each of those is just what a node sees that must start after a disaster. When the silent nodes came back, nothing compared their stores with its own,
and databases moved between the two. The mistake was to make the comparison an event at the start, when it is a property of each pair of processes.

So `rpc` now asks, at both ends of every connection, whether the peer is **kin**: proved to have this store. Forwarding, moves, locks, the system database and gossip needed no change. The end that is called asks too, since 0.2.0 does not.

| how to prove it | cost when 400 nodes start (computed) | why not |
|---|---|---|
| A contest for each pair, when they first talk | up to 160,000 PUTs | A node that has lost the store could not forward to a peer that it had yet to call. |
| A contest for each pair, at the start | 160,000 PUTs on one prefix: 46 s at S3's 3,500 a second | Too slow. |
| One challenge for each process, which every peer contests | 160,000 | A copy that is made later holds the challenge. |
| **A contest leaves a random mark, which is passed only to kin** | about 800, and one call for each pair | Chosen. "Has the same store" is transitive. |

**Who stops.** The node whose kin began to serve later. A node inherits that date with the marks, so a cluster keeps its date through any number of rolling restarts, and a node that has yet to serve yields to any that has.
Nobody yields to a node that is only starting: one with a mistyped `--store` once made a sound node exit that was starting beside it.
I rejected the larger side, since a drill may have more nodes than production, and "whoever was admitted without a proof", since so was the first node of every cluster. The loser hands nothing over, logs an error and exits with 1.
At first it stayed in etcd until it had closed, and the others went on sending it statements that it could not be given. It now leaves at once.
Each node also compares itself with one stranger every `--patience`, so a copy is found even if the two sides have no business with each other.

**What needs no proof.** Heartbeats, relaying, and the three calls by which a node that has lost the store is relieved of its databases. Such a node can hold no contest. A false answer to those closes a database, and damages nothing.

A serving node of 0.2.0 gives no date and cannot be told to stop, so the newer node stops, even if it has the original.

I expected this to make the table above needless. It does not: the proof keeps two stores apart, but only the wait keeps a copy from acknowledging commits by itself. What went is the doubling of limits, since a comparison now outlives its caller.

## Landmarks

The third option above was rejected too soon. It is no proof, but it need not be: it only has to decide who is waited for. Last night's backup at `localhost:9000` was admitted beside paused members, though etcd could have shown that it was old.

etcd now holds a **landmark**, the name and nonce of a recent manifest. A joining node whose store does not show it counts as having a new address, and waits.

| choice | why |
|---|---|
| A manifest, and no new object | None is ever deleted, and a database that commits makes one about every 10 s. So it costs the store nothing but one GET for each round of a join, and an idle cluster writes nothing. |
| With its nonce | A copy that has served in a drill has manifests with the same names. |
| A miss means "wait", and not "refuse" | A 404 decides nothing. The node looks again in each round, and a contest still admits it. |
| One key, and not one for each node | A node writes only if nobody has for 4 to 8 times `--patience`. So 400 nodes cost etcd about one put every few seconds (computed). |

**The price.** A bucket that is restored in place, while the old machines are silent, now needs a new `--etcd-prefix`, as one at a new address did. So does a cluster that loses power if its landmark is then corrupt, or was set by a copy that has just been ousted.

## When nobody is left to ask

The address and the landmark at first decided only who was waited for. So an older or re-addressed copy served if the other nodes' ports refused connections, or if they had stopped in good order. I had called that
unavoidable, because a start from a backup looks the same. But that start can be told to take a new `--etcd-prefix`, and a mistake cannot be undone.

| with no serving node to vouch | the node | why |
|---|---|---|
| The address has never served, nor has that of any starting node with the same store. | exits, naming the cure | Waiting would hide a mistyped `--store`. |
| The store does not show the landmark. | serves nothing, logs the cure, and goes on looking | A cached 404 or an outage must not keep a cluster down after a loss of power. |

An empty store is refused too. To spare it, the keys would have to hold the store's identity, and a mistyped `--store` would go on serving an empty cluster.

The code shrank. No address is admitted on trust, so none has to be erased. There is one landmark, which nodes watch: with one for each address, an idle zone's was old, and let an old copy pass.
**The price** is a new prefix after moving a bucket, or changing every node's endpoint at once. A rolling change needs none.

## The bucket records its address

All of the above needs etcd to remember, or a peer to answer. A drill with its own `--etcd-prefix`, an emptied etcd, or a node with no etcd served a copy at any address, and said nothing.
So the bucket now lists the addresses by which it is served, in `system/address/`. A copy has the list too, and is at none of them. The first node to start on a bucket that has never had a list makes one.

The hard part is the fifth option's objection: one store has many addresses. A node that is not on the list adds itself after either of two proofs.

| proof | serves |
|---|---|
| It is kin of a node that serves, or of a starting node whose address is listed. | a cluster, even with a private proxy on each machine |
| It creates a new name by its own address, and loses that name through a listed endpoint. For a directory, both paths must lead to one inode. | a spare without etcd, a first node in another zone, a symbolic link |

With neither, it looks again for 30 s, since a newer list may be hidden for that long. It then exits, and names `varve adopt`.

| choice | why |
|---|---|
| A command, and no flag of `varve serve` | A flag would stay in the configuration, and be copied to the next drill. |
| Adoption replaces the list, unless `--also` is given | After a move, the old bucket often becomes the new one's replica. It must not serve a node with the old configuration. So the lists are a chain, and not one object for each address. |
| A contest through the other endpoint, and not a read | A read must be repeated while the store hides new objects, and replication could bring the object meanwhile. The contest leaves one probe in the original, which a later start deletes. |
| The endpoint counts, even on loopback | Two stores often have one bucket's name. `varve dev` has a new port in each run, and adopts its own store. |
| Only a listed endpoint for the same bucket and prefix is tried, never Amazon's default, and never without TLS if the node's own has it | The request is signed with the node's credentials. |
| No gate on the cluster version | The check must precede the opening of the system database, which holds the version. 0.3.0 never looks under that prefix. |

**The price** is a LIST and two GETs at each start, and `varve adopt` after a move. It is also needed if the only endpoint is replaced while no node runs, and the old one no longer answers.

## A wait for the silent

An up-to-date copy at the usual address was admitted after one unanswered question to each node, so a pause of a second or two was enough. A node that no serving node vouches for now goes on asking the silent ones
for six times `--patience`, 4.8 s. A refused connection is not waited for, so only a start after a loss of power or of the network pays that.

| the other nodes | before | now |
|---|---|---|
| answer within the wait | the copy serves, and its commits stay there | it is refused, before any client |
| stay silent for longer | the copy serves | the same |

So it narrows the case, and fails as a cure: `TestKnownBugACopyAtTheSameAddressAcknowledgesNoCommit` still shows the loss. No length of wait can do better. We did not build a flag that waits for an operator. It would have to be
given to the node that is started by mistake, and it would keep a sound cluster down after each loss of power.

## What remains

A copy at the same address that is as new as the landmark, or that meets an empty etcd, [cannot be told from the original](what-a-node-cannot-know.md#a-copy-of-the-bucket-while-every-other-node-is-silent).

A copy that is admitted while all the others are silent serves its own clients until one of them returns. What it commits meanwhile is in the store that it was given, as if it had no `--etcd`, and the original is untouched. If the others return as new processes, it is they that are refused.
Without etcd, only [the last owner's address](bugs/a-spare-on-a-copy-took-over.md#a-copy-from-before-the-owners-restart) is asked, and only at the start.
Each node goes first in one of two contests, so [no replica is quick enough](bugs/a-spare-on-a-copy-took-over.md#a-replica-that-is-quick-enough) to pass for the original, unless it is replicated both ways.

The tests are in `internal/cluster/copy_test.go`, `internal/cluster/address` and `internal/cluster/kin`.
