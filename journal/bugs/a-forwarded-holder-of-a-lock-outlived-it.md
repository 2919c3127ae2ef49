# The holder of a lock stayed connected after a move, if it was a client of another node

A leader held `GET_LOCK` and pinged its connection. Its database moved, another client took the lock, and the pings went on succeeding.

**Cause.** The client's node looked at its link to the owner only when it had a statement to forward.

**Fix.** While the other node has a lock of the session's, the end of the link kills the session. When a connection between nodes fails, the owner may notice first, so it keeps
that session's locks until the other node must have noticed too.

**Test.** `TestTheHolderOfALockIsDisconnectedWhenItsHomeMoves`, which only pings, and `TestALockOutlastsItsBrokenLink`.

**Cost.** The locks of a crashed node's clients are freed four failure timeouts later, which is 3.2 s by default.
