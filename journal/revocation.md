# When may REVOKE return?

Every node acts on a copy of the names and accounts for up to 30 s. `REVOKE` and `DROP DATABASE` promise that, once
they return, no node acts on the old copy. A review by someone who had not written it found four ways to break that.
Each has a test. With a drop or a replacement the cost is worse than a late refusal: a stale node that
owns the old database acknowledges commits that nobody will ever read.

| hole | now |
|---|---|
| A node counted as ended if its port refused connections and etcd had lost it. One firewall rule does both. | Only proof counts, see below. |
| Without etcd there was no list of readers. A node that was paused for three seconds, and replaced, went on with its copy and its tenants. | The same list, in `system.Herald`. Nobody can be told, so the copy is waited out. |
| `CREATE DATABASE` takes nothing away, so it did not wait. But while a drop or rename of that name was still waiting, it returned, and a stale node sent the new database's writes to the old one. | It waits if the name was freed in the last five minutes, which [dating names](names.md) needs too. |
| A login brought the accounts up to date when the client connected, and checked the password when the client chose to send it, up to 10 s later. | It looks again afterwards, and refuses if that account has changed. |

## What proves that a process has ended?

| option | |
|---|---|
| Its port refuses, or closed its connections first | A firewall that resets does the same. |
| Another process answers at its address | A name or a floating address can be given to a replacement while the old machine, cut off, still has clients. |
| Nothing: always wait | Sound, but every rolling restart and every crash of a lone node would hold up account changes for 33 s. |
| **It says so as it stops, or a later process holds its port** | Chosen. The port is identified by the machine's boot, its network namespace and its host name, and "later" by the time since that boot, so a request that was long on its way supersedes nobody. |

What is left is a wait of up to 33 s after a node has been killed and not restarted in place, where it used to be 3 s.
It is counted from that node's last read, or from when the system database was last opened if that is later.
