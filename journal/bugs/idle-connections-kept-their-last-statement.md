# An idle connection kept its last statement, so a pool that stored images exhausted the node

Fifty connections each stored one image of 15 MB and went idle. The node stayed at 1.5 GiB, and the memory watchdog failed other tenants' statements with 3170.

`FinishStatement` gave the statement's memory back to the budget, but the session's `execution` still pointed to the request, with its text, tree and arguments.
It now clears that too. The remote half of a forwarded session ends its statements in the same place.

`TestIdleConnectionsKeepNothingUncounted` compares the live heap with what is accounted for, on one node and through a second.
