# A store could stop being atomic unnoticed

MinIO takes no lock across pools. When a second pool was added under a running node, the node went on committing, and only its next start refused the store. A takeover in that state can lose commits.

A node now races eight creates of one name each minute, if it has created anything since the last race. An idle node's next write starts a race at once.

| option | cost a month for a node, at S3's prices | why not |
|---|---|---|
| The whole start-up probe each hour | $0.12, also when idle | An hour of commits is at risk, and an idle cluster should send nothing. |
| The same each minute | $7 | Too much for a node whose tenants only trickle. |
| **One name each minute, only after a write** | $2, or nothing when idle | |

One name with two winners is not taken for proof, because a starting node whose clock is an hour ahead deletes other nodes' probes as litter, and could do so in mid-race. It sets off up to 64 more races, and a second such name decides.
A name with no winner fails the start-up probe but not this one, since a proxy that resends a request gives that too.

The node then refuses every create, in the one function that sends them, and the layers above see an outage. It does not exit: a supervisor would restart it until a probe passed by luck. For the same reason it never resumes by itself.

The tests are in `objstore/atomicity_test.go`.
