# A node that took no new connections stopped every database of the cluster

The system database's owner stopped answering new connections, while its old ones worked, as behind a stateful firewall. Its heartbeats came on an old
connection, so nothing replaced it. Each call needs a new connection, so after 30 s every other node's copy of the system database had expired.

Now a dial that is slow or fails makes the watch test a dial of its own. If that fails too, within four failure timeouts, the watch drops its
heartbeats, and the peer is down until it can be dialled directly or through a relay. A witness that is asked about a peer makes the same test.
Nothing extra is sent while dials succeed.

Test: `TestAPeerThatTakesNoNewConnectionsIsDown`.
