# One log for a node's quiet databases

## The problem
Four hundred tenants with 5,000 commits/s between them sent 2,270 PUTs a second, and waited twice as long as one busy tenant.
[log-pace.md](log-pace.md) had rejected sharing on paper. The protocol that was built is in [docs/shared-log.md](../docs/shared-log.md).

## Where it differs from the first design
| first design | built | why |
|---|---|---|
| Every log has manifests of its own, and a busy database is a shared log with one member. | A database's own log is unchanged. A shared log is the same kind of log, whose records are members' groups. | The pipeline, the seals, the replay and their model are reused as they are. One busy database makes exactly the requests that it made before, in a failover too, and the system database stays readable by old builds. |
| To change logs a member stops sending, archives all that it has appended, and names that archive and the new log in one manifest, which commits those records. | The manifest lists both logs for a while. | The hazard was a record or a lease in a log that the successor does not look at. Listing both removes it with machinery that takeovers already had. Commits do not pause, a member whose archives fail can still leave a closed log, and a manifest never commits anything. |
| A log manifest may say that the wait is over. | Each process remembers when it first saw the end. | It would save a wait that a database with its own log has too, and cost a rule. |
| A log manifest gives each member's last sequence number at its end. | It gives the last slot, and parts are numbered without gaps. The table is written when the log is collected. | A reader cannot miss a part, and the end can be recorded before the tail is read. |
| A member's backlog is spilled. | It waits in the member's queue, and the member soon leaves for its own log. | An outage would start an upload for every member at every segment. |

Two ideas were dropped on paper. Putting single records in the shared log would compress better, but two logs could then cut the same
records into different groups, and a standby that had skipped a spilled group would leave its blob out of the ledger. And dropping the old stay as soon as its
*acknowledged* records are archived is safe for clients, but a standby could have read a late segment there that no successor would see.

## Against a log for each database
Four hundred tenants with Zipf rates, 5,000 commits/s in all, three nodes, a store of 50-200 ms. Rough is 2% throttled, 1% stuck for 1-3 s, and listings
10 s late. The table is `go test ./internal/engine/db -run TestManyTenants -tenants -v`, three runs each. That is the engine alone on virtual time, so it has no SQL and
no processor in it.

| | a log each | shared |
|---|---|---|
| p99, ms | 266, 266, 266 | 152, 153, 152 |
| of the quieter half | 198, 198, 198 | 152, 152, 152 |
| PUTs a second, background included | 2,274, 2,270, 2,275 | 438, 438, 438 |
| p99 on a rough store | 284, 282, 283 | 154, 153, 152 |
| the others' p99 while one tenant loads 1 MiB commits | 266, 266, 265 | 154, 150, 151 |
| while 64 clients of one send 16 KiB commits | 266, 266, 266 | 155, 150, 148 |
| while one tenant's archives fail | 266, 266, 266 | 153, 151, 150 |
| their longest wait when one tenant is taken by force | 312, 316, 313 | **528, 439, 426** |
| a read after 5 s of silence, median | 142 | 0 |
| requests of an idle node in an hour, one run | 0 | 0 |
| all 134 tenants of a dead node commit again, s | 3.1, 3.1, 3.2 | **3.2, 3.3, 3.4** |
| the same, rough | 4.1, 5.3, 5.6 | 4.6, 4.6, 4.6 |
| PUTs meanwhile, sound | 5,100 to 5,200 | 600 to 1,100 |
| one tenant has all the load: p99 | 155, 151, 154 | 153, 154, 154 |
| and its failover, s | 2.8, 2.9, 2.8 | 2.9, 2.8, 2.9 |

With real processes and SQL:

| | a log each | shared |
|---|---|---|
| `scripts/bench-tenants`, quiet 32-core machine: p99, ms | not run again; it was about 400 | 159, 162, 162 |
| of the quieter half | | 159, 163, 162 |
| PUTs a second | it was 2,270 | 434, 421, 435 |
| at 1,000 commits/s beside a bulk load, overloaded machine, one run: p99 | 299 | 240 |
| `scripts/bench-failover ANode`, overloaded machine, 123 to 155 tenants, s | 3.7, 3.6, 3.8 | 3.2, 3.5, 3.3 |
| the same, rough | 4.5, 4.4, 5.3 | 4.5, 4.7, 4.9 |

So sharing is the default. By arithmetic, 300 of the 438 PUTs are the three logs at full pace, and 80 are each tenant's archive and manifest every ten seconds.
Merging quiet members less often would save some of those, and lengthen the tail that a successor reads. That was not tried.

The wait still follows the load, now the node's. At 500 commits/s over three nodes, p99 was 229 ms at 131 PUTs a second. A shared log reaches its limit at half
the load that a database's own does, since many pay for it.

## What it costs in coupling
- **Fencing.** A member cannot be taken from a live node without ending the log. The others pause for about half a second, and each writes two manifests.
- **Corruption.** A segment that is lost above the floor of a dead node's log keeps every member shut until it is put back, even members that wrote nothing,
  since nobody can tell whose parts it held. With a log each it would be one database. ([Segments now say](bugs/a-lost-segment-shuts-every-member.md).)
- **Failover** has the log's manifest in its path. On a rough store the median tenant is back later, at 4.1 s against 3.2, though the last is no later as a rule.
- **Erasure.** A dropped database's last seconds stay in a dead node's log until every other member has been opened.
- **One prefix** takes all of a node's log requests. At 100 a second that is far from a store's limit, but throttling there would slow every member.

## Wrong guesses
- That sharing would make a dead node's tenants come back sooner. It cuts the requests by four fifths, but the time is the lease's, and 140 sealings side by side take little longer than one.
- That the quietest tenants waited longest. With a log each, on virtual time, the quieter half had a p99 of 198 ms against 266 for all: a lone commit is sent at once.

The thresholds for leaving, 2,000 commits and 1.5 MiB a second, were reasoned from the pace and not tuned.
