# Staff privileges

**The problem.** `varve status`, backups and the names in `/metrics` all needed `SUPER`. In a trial as an operator, the account made for Prometheus read a tenant's rows, dropped a database and cut its backup. Every Kubernetes pod held root's password, only so that its hook could run `varve drain`.

## What leads to rows

We listed every procedure and page, and asked of each how somebody who has it, and an ordinary database of their own, could read another's rows.

| route | decision |
|---|---|
| A restore, a branch, an undrop, a rename or a recovery | `SUPER`. Grants belong to names, so each puts a tenant's data under a name that staff may hold. We considered allowing names that nobody has a grant on. That needs a check which holds until the copy is named, and tenants' restores are rare, so it was not built. |
| A backup | Only to a store that a node's flag or `SUPER` has chosen. The check comes before the store is opened. |
| `top`, `status` and the page | They quote the keys of contended rows, which are often e-mail addresses. Staff get `key hidden`. The key was also inside the text of a warning, which we found only by reading for it. |
| Statements | Staff see shapes. Hiding those too would leave `top` useless to whoever is on call, and a shape has no values or comments. |
| `import_status` | `SUPER`, since the error that stops an import quotes the row. |
| The profiler | `SUPER`, since stacks show arguments. |

The table is one map, and a procedure that it lacks needs `SUPER`. A field at each procedure's definition would have been nearer the code, but they are defined in seven files, and nobody could have read the policy whole.

The privileges are stored as MySQL's dynamic ones. So roles, `SHOW GRANTS`, backups and recoveries needed no change. Release 0.4.0 would ignore them, and the same command would work at one node and fail at the next, so they wait for the upgrade to be finalised.

## A drain with no password

| option | why not |
|---|---|
| An account for the hook, with `VARVE_OPERATE` | Every pod would hold a password that can drain all the others, and that must be rotated. |
| An HTTP endpoint for loopback | Any process in the pod, or a sidecar's proxy, could drain the node. |
| The hook signs with the cluster secret | It needs a second client of the peers' protocol. |
| **The node drains itself on SIGTERM** | Chosen. Whoever may stop the process may drain it, and nothing new listens. |

It is off by default, because SIGTERM is promised to end a node within 90 s.
