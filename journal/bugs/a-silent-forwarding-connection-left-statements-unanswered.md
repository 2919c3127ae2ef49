# A forwarding connection that alone fell silent left statements unanswered

The multiplexed connection between two nodes stopped passing bytes while their heartbeats went on. Only the opening of a stream had a deadline, so a
forwarded statement waited for as long as TCP did.

Both ends now send a ping four times in each failure timeout, and close the connection after three timeouts in which nothing arrived. That is less
than the time for which an owner keeps a severed session's locks, so the client has been disconnected before they are freed.

Every build that can still be a peer sends the ping.

Test: `TestBothEndsCloseAMultiplexedConnectionThatAloneFallsSilent`.
