# Four bytes from a stranger made the node allocate 16 MiB

Eighty connections each sent only the header of a login packet of 16 MiB. The heap was then over its limit, and the memory watchdog failed other tenants' statements.
The protocol library allocates what a header announces, and Varve limited only the bytes that arrived.

Until a client has logged in, the library now gets only whole packets of at most 64 KiB. It has no hook between starting TLS and reading the next header,
so `wire.handshake` starts TLS itself. The test is `TestAStrangerCannotAnnounceALargePacket`, which tries each packet of a login, with TLS and without.
