# Routing: the session stays, the statement travels

Any node must take any client, and the client must not notice when the owner changes, unless it has a
transaction open. Figures are from a shared 32-core machine with a load average of about 40.

## Three ways, of which one was built
- **Splice the TCP stream** to the owner after login. It is the cheapest, but the session then dies
  with the owner, `USE` cannot change owners, and nobody knows whether a lost reply was a commit's.
- **Relay MySQL packets**, and replay `SET` and `PREPARE` on a new owner, as proxies do. A replay is
  wrong for `SELECT ... INTO @x` and for `SET @x = NOW()`. It also has to find the database in the text,
  where views, triggers and qualified names hide it.
- **Forward statements, and mirror the session's state.** A statement is first tried where the client is.
  If the planner asks for a database that is elsewhere, it goes there, and so do its successors. Each
  reply carries the transaction's flags, the counters and any changed variables, by value.

So routing needs no knowledge of SQL, and the client's node always knows enough to say "not committed"
or "unknown". `BEGIN` is answered locally, which saves the main job one of its hops.

## What it costs
Sales at 3,000 a second and 1,000 reads, all forwarded: p50 109 ms and p99 197 ms. The [baseline](baseline.md),
direct and on a quiet machine, is much the same, as the log's wait is most of either. The owner spent 3.7 cores,
and the forwarding node **as much again**, 1.3 ms for each commit. We had expected a fraction of that.
Its profile is 43% scheduler and 27% system calls. On the owner, encrypting and decrypting were 2%,
and encoding replies 0.5%. Each hop is two more wake-ups and four more system calls, on a virtual machine where those
are dear.

At first each session had a connection of its own ([no longer](trunks.md)), which gives backpressure and isolation for nothing. Sharing
connections might batch those calls at high rates, and was not tried. Nor is a link kept when a session
moves on, so a connection that hops between tenants, or lives for one statement, pays a TLS handshake
and a new session each time. Ten thousand clients that each connected and read a row took 1.2 ms of
processor each directly, and 2.5 ms on the owner plus 3.9 ms on their own node when forwarded. They
took 1.5 GB resident on the node that they connected to.

## One key in place of certificates
The plan was an HMAC challenge, inside TLS if that was configured. That is two modes, and in the plain
one anybody on the path could take over a connection after the challenge. Deriving an Ed25519 key from
the secret gives mutual TLS with nothing to configure, in less code.

## What went wrong
- `information_schema` opens every database, so a statement could have chased them round the cluster for
  ever. A database that is only being looked at now gets a stand-in, made from its catalog.
- Running the server's existing tests through a forwarding node found one bug: `EXECUTE` had replaced
  its statement before it was forwarded, and lost its arguments.
- **SIGTERM left 61 commits in doubt** under load, though every database had been handed over first. The
  links were closed under statements that had yet to be answered. A stopping node now answers those, and
  then says goodbye, which proves that a later statement was not run. The same run then had none.
- Ten thousand forwarded clients used up a node's 20,000 file descriptors. It could then not call the
  system database's owner, and stalled for 30 s. The last 5% are now kept back: 9,488 clients got in, and
  the rest an error at once.
- Sharing a connection let tenants at each other twice. Each stream could put its whole window in the one queue, ahead of
  everybody's commits; frames of over 4 KiB now take turns for 512 KiB of it. And an owner counted visits without regard to
  whose they were, so a user on two nodes could take them all; it now shares them as it does its own connections.
- "Every node has heard" cannot mean every node in etcd, since one that is cut off from etcd still serves
  logins. Waiting out the cache's age after each failover of the system database would have been safe, but
  makes a `GRANT` take 30 s. So a node is listed in the system database before it first reads it.

## Two nodes that cannot reach each other
Witnesses keep such a pair from taking each other's databases, which left the clients of one with 50001 for as long as the
fault lasted. Moving the database to a third node helps only until the next broken pair. Having the third forward statements
would put a second stand-in in each session. So the third copies bytes below TLS, and nothing above `peer` knows.

Pulses take the detour too, but only after the direct way has been judged, so the finding of a dead node is no slower. A
relayed connection is cut if either its peer or its relay falls silent, at both ends. The direct way is tried once more
before a detour is taken: otherwise a node that woke from a pause at that moment would be relayed to by sessions that last for days.

Three nodes in network namespaces, on a busy machine, under `varve verify` at 200 commits a second: each pair in turn lost
its packets for 25 s, and then one of the two its route for 25 s. No node's clients went more than 3.8 s without a commit, no
database changed owner by force, and every promise held.

The same review found two waits that only TCP would have ended. A silent peer's connections were cut after a dial had timed
out, so never where dials failed at once. And a watch on a member of etcd that had lost power stood still, while the lease on
another member said that all was well: it was still stale after a minute, and with pings is current within 20 s.
