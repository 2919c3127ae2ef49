# A transaction that a procedure left open was not replayed

- **Found by** a review.
- **How it showed.** A procedure said `START TRANSACTION`, wrote, and returned. Any conflict then gave its client 1213, though no reply would have changed.
- **Cause.** A replay runs whole statements, and this transaction began in the middle of one. Its `START TRANSACTION` would have ended the very transaction that was being replayed.
- **Fix.** If the `CALL` used no rows before that statement, it is logged as the transaction's first. In a replay that one `START TRANSACTION` does nothing. A replay that comes to it otherwise, or not at all, or to a second, gives 1213.
- **Test.** Scenarios in `replay.txt`. `TestGeneratedTransactionsAreReplayedExactly` now runs each transaction a second time, begun by a procedure.
- **Cost.** Every `CALL` hashes its results, and keeps the time of each step until it is known not to be such a call.
- **Wrong guesses.** At first every such replay failed, since a statement that begins outside a transaction did not hash its reply.
- **Still open.** A `CALL` that has used rows first is not replayed: its earlier transactions are over, and must not move in time. To run only the rest would need the interpreter's state to outlive the `CALL`, which was not built.
