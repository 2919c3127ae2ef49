# Open: a deadlock through the named locks of two databases is not detected

In each of two databases, a session with a row or a table waits for a named lock, whose holder waits for the other database's row or table. A search follows the rows and tables of one database, so each sees half of the cycle.

Three remedies were weighed, and none was built.

- **Search every database in which a transaction waits for a named lock.** That is exact on one node, but blind across two. And each waiter would search other tenants' lock tables ten times a second.
- **Fail a waiter that holds up another database's lock holder.** That needs no messages, but reports deadlocks that are not there.
- **Send probes along the waits, between nodes** (edge chasing). That is the cure. It needs a new message and a cluster version.

To forbid a lock's holder to write on another node would remove the cycle, but [applications do that](a-holder-of-a-named-lock-could-not-write-on-another-node.md).

It has since been fixed: [the arbiter of named locks](../named-lock-scope.md#deadlocks) sees every wait.
