# A refused implicit commit dropped the transaction, with an error that said it was open

When a database became read-only under a transaction, `BEGIN` or DDL gave 3989 and the writes were gone. A client that trusted the SQLSTATE went on, and committed half its work.

The commit's own error was passed on, and only `COMMIT` is known to end a transaction whatever it returns. Any other statement now gives 50001, with the refusal in its message.

The test is `TestRefusedImplicitCommitSaysThatTheTransactionEnded`.
