# Upgrades

**The problem.** The documented rolling upgrade, tried from a build a few hours older, was an outage. A method had been
renamed from `/1` to `/2`; the older node hung up on the name that it did not know, the caller took that for a node that
was still starting, and tried again for 30 s. The newer build also wrote manifests of version 2, which the older called
damaged. Whatever we built had to work against release 0.1.0, which cannot be changed.

**The technique** is CockroachDB's and etcd's: a cluster version, and new formats off until it is finalised. These were the choices,
and they were argued, not measured.

*Where the cluster version lives.*

| option | why not, or why |
|---|---|
| etcd | It may be wiped, and a node that serves alone has none. |
| An object of its own | 0.1.0 would never look at it, and would serve a finalised store. |
| Each database's manifest | Thousands of writes to finalise, no single moment, and 0.1.0 calls an unknown field damage. |
| **The `format` field of the system database's header** | 0.1.0 already refuses any but 1, with a message that says "version". Nodes already cache that database, and a change can wait until all have heard. |

So the system database's own objects have to stay in the old formats, or 0.1.0 would fail before it reached the header.

*How peers learn each other's versions.* A field in the greeting tells nothing of a node that is paused, and that is the
one that matters. A field in etcd's entry goes with the lease. So the range is part of the process's **name**. Names are
already in etcd, in greetings, in claims and in the list of the system database's readers, and 0.1.0 stores and passes them on
without parsing them. No message changed, and a check costs no round trip.

*When it is safe to finalise.* "Every member is new" is not enough: a paused node is no member. But no node runs a
statement without a copy of the system database that is under 30 s old, and it is on the list of readers before it reads one, a
rule that was made for [REVOKE](revocation.md). The finalising transaction reads that list, and the transaction that joins it
reads the version, so one of the two always sees the other. An older node that wakes later is refused its next copy. It does
become a member again, so placement treats it as unfit.

*One number for each change, not for each release.* A store that was finalised by yesterday's development build is then
not mistaken for one that has today's formats. This was [a mistake](#two-floors).

*Stored answers.* A table is stamped with the version of the expressions that computed it, and one with another stamp is
[refused](procedures.md). Had the stamp followed the build, the first upgraded node would have refused every such table, and
a rollback every table made since. It follows the cluster version. So both evaluators write one table until
the upgrade is finalised, and finalising rebuilds it. The alternative was to keep the old evaluator for a release.

That was not safe as first built. Of some 280 generated columns that we tried on both releases, 15 or so got different values,
with no error: `'2020-02-29'` for `'2020-02-29 00:00:00'`, `1e30` for thirty zeros, 0.333333333 for 0.3333. An index on one of those
would keep entries that its rows no longer have, and a rollback would never rebuild it. Refusing every such table makes each upgrade an outage
for it. Not using its indexes mends reads, but not uniqueness, nor the rollback. So there is an allow-list of expressions, which
`TestUpgradeMixesNoAnswers` compares with the previous release's program, and only tables off the list are refused. Agreement
is tested on sample values, not proved. The list and its test have since [been replaced](computed-values-across-releases.md).

**Measured**, by `make upgrade` on a store as slow as S3: through nine replacements and a finalisation, nine clients made 12,173
commits. Two transactions were refused with 50001, none had an unknown outcome, and the longest request took 1.3 s. They
left each node before it stopped, as behind a load balancer. The main job's clients did not, and 3 of their 25,635 sales had an unknown outcome.

# Two floors

**The problem.** Release 0.2.0 ended with 56 cluster versions. 39 had come with bug fixes, and 28 said of themselves "it stores nothing". Every build had to be able to
run beside every earlier one, so each fix to a message left a refusal or a translation behind. About a third of the branches of forwarding were for peers that nobody ran.
One number had stood for two different promises: that old *data* opens, which users need for ever, and that old *programs* can be peers, which they need for one release.

| option | why not, or why |
|---|---|
| Keep going | The session could not be rewritten without carrying all of it along. |
| Raise `version.Oldest` to 56 | Tried: all six sample buckets were refused. That constant also picks the system database's formats, the zero gate and the default header. |
| Require release 0.2.0 as a stepping stone | No new code, but a store would then open only with a program that its owner may not have. |
| Migrate at any start | Finalising cannot be undone, and stops inserts into some tables. A rolling deploy would do that by accident. |
| A separate offline command | It would need all that a node has: leases, takeovers, the list of readers. |
| **Two floors, and `varve serve --migrate`** | `Oldest` stays 1. `OldestServed` is 56, and is what a node's name advertises. |

The second floor needed almost no mechanism. A node already joined the list of readers in a transaction that checks its range against the store, so even
an owner of 0.2.0, which knows nothing of floors, refuses a new node on an unfinalised store. The migration is the old finalising transaction, made before
the node's first read: 40 lines. It stops at 56 and not at 57, so that `varve upgrade` still shows its plan and asks. A killed node delays it for 33 s, as it does any finalising.

**Buckets first.** The six kept buckets had no generated column, index on an expression or procedure, and no test finalised one. Each released build now has a rich bucket, of
about 110 KB, with its own answers about the present and two past moments. The whole migration of all three takes 3 s. We expected it to find a bug, and it passed at once.

**What went:** about 2,300 lines with their tests, for 800 new ones, and among them a second type checker of 379. Twelve of the 54 numbers between the releases keep a name.
The engine's gates stay, since the system database is written at version 1 for ever. So do two in `chooseWeights`: tests come by old indexes through them,
and a hook would have been longer.

**A trap.** A stale table's rows can be mended while its indexes on expressions are neglected. Release 0.2.0 trusts those indexes in the tables of 0.1.0 that were on its allow-list, and this build no
longer has that list. We first meant to ask operators to finish their rebuilds before a roll. One condition does it for them: such a repair waits until 0.2.0 is gone.

**Measured.** `make upgrade`, from 0.2.0, back, forward again and finalised, took 399 s on four shared cores, and audited 36,212 sales. It now requires of the previous release what it used to
excuse in 0.1.0: writes under a lent lock, statistics from every node, a shared log.

# Migrating a cluster whose node was killed

`--migrate` had been tried only on one node and a bucket at rest. With etcd, three nodes and one old node killed, all three exited. The error that means "wait" did not survive the call to the owner of the
system database, and a dead node that still held that database gave another. The owner did wait, for 66 s and in vain: a new node on the dead one's port made it forget that reader, in a transaction that then
failed, since the store was still too old for the newcomer. Our first guess was that etcd kept the dead member. Finalising now strikes off whatever is stored and already forgotten, which also covers a removal that the store failed.
It takes 3 s on the old ports, and 36 s if the killed node's port stays empty.

# Read-only modes, and the default retention

Both are rows of the system database, as a flag or a variable of one node is exactly what went wrong: one node's
`--retention` could expire history for good, and `read_only` was accepted and ignored.

A check at commit is not quite enough for "nothing commits once the statement has returned". A transaction can pass it
and then wait for an upload, a lock or the log. So once every node has heard, the log of each database is marked, as for a
[rename](names.md): open transactions conflict and are checked again, and the mark is durable only after every commit before it. For
the cluster that opens every database. Marking only those that seem to be open would be cheaper, but would let a listing decide.
With the mark left out, and 24 writers, 23 or 24 rows appeared after the statement had returned, in six tries of six.
