# SIGTERM cut off the node's own clients in their COMMIT

Of fifty clients that ran short transactions, nearly all lost their connection in a `COMMIT`, which they must treat as an unknown outcome.

**Cause.** A stopping node ceased to read from every client at once, even between two statements of a transaction, or in the middle of a file.

**Fix.** It refuses each client's next statement with 50003, which says that nothing was committed, and only then hangs up. It waits 5 s for that statement from a client
that is in a transaction, and a quarter of a second from any other. A client that is silent for longer finds its connection closed, as it would with MySQL.

**Test.** `TestShutdownAnswersTheNextStatementOfAnOpenTransaction`.

**Cost.** An idle transaction makes a stop take 5 s longer.
