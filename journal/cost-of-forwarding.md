# The cost of forwarding, and a name for each database

Behind a plain balancer nearly every statement is [forwarded](routing.md). The goal was that a forwarded sale, on both nodes
together, cost no more than a direct one on MariaDB. **The goal was missed.**

## Bringing clients to the owner

In MySQL's protocol the server speaks first, so a balancer must choose a node before it has heard of a database, or seen a name in TLS. All that it
knows is the address and the port that were dialled. `/readyz/DATABASE` uses the port, and so needs one for each tenant. We now use
the address, of which one for each *node* is enough, and the nodes tell clients which to dial, through DNS.

| way | verdict |
|---|---|
| **A name leads to an address of the balancer, which prefers the owner and has the others as backups** | Built. It asks nothing of a driver. |
| A name leads to the owner's own address | The same code, but a stale answer is an error: see below. So `--dns-address` has no default. |
| The same, with spare addresses after the owner's | Not built. Resolvers shuffle the list, and not every driver tries a second address. |
| MariaDB's `redirect_url` | Not built. It came with MariaDB 11.3, and only drivers that know it would follow it. It would do more for those than DNS does, as it can move a connection that is already open. |
| Close idle connections that are on the wrong node, until a pool has settled on the owner | Not built. A pool that does not test its connections would see errors, and with 16 nodes each takes 16 tries. |
| A proxy that reads the login | That is a forwarder under another name. |

We tried three nodes behind HAProxy 2.6, with Unbound 1.17 forwarding the domain to them, and glibc's resolver. The `mariadb` and `mysql` 8.4 clients, PHP's PDO,
PyMySQL, mysqlclient, Ruby's mysql2 and MariaDB Connector/J 2.7 each reached the owner by name. A test does so with Go's resolver. No other balancer was tried, nor any cloud's DNS, nor TLS with a wildcard.
