# A forwarding connection that alone fell silent left statements unanswered

The multiplexed connection between two nodes stopped passing bytes while their heartbeats went on. Only the opening of a stream had a deadline, so a
forwarded statement waited for as long as TCP did.

Both ends now send a ping four times in each failure timeout, and close the connection after three timeouts in which nothing arrived. That is less
than the time for which an owner keeps a severed session's locks, so the client has been disconnected before they are freed.

Every build that can still be a peer sends the ping.

Test: `TestBothEndsCloseAMultiplexedConnectionThatAloneFallsSilent`.

## Calls had the same fault

A review found that a call between nodes, which has a connection of its own, could wait for ever in the same way. So could a feed, a standby's stream and a report to a witness.
A deadline would not do, since a move may rightly take half an hour. The end that dials now asks for pings in its greeting, and hangs up after waiting for three failure timeouts without any.
A node of release 0.3.0 ignores the request, and is waited for as before. The cost is one more small write for each connection, and a goroutine at each end.

Tests: `TestACallEndsIfItsConnectionAloneFallsSilent` and `TestALongCallIsNotTakenForASilentOne`.
