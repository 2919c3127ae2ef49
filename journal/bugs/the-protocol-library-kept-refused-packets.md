# The protocol library kept the contents of packets that were refused

Each `COM_STMT_EXECUTE` whose last parameter was cut short left the earlier ones in its statement, and 285 of them took a node to 3.5 GiB.
A refused `COM_INIT_DB` left its name, of any size, in the connection. No budget counted either.

A statement's parameters are now dropped after every execution, however it ended, and `COM_INIT_DB` may have 64 KiB. The test is `TestIdleConnectionsKeepNothingUncounted`.
