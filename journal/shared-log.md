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
