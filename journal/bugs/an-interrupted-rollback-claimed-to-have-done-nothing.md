# An interrupted `ROLLBACK` claimed to have done nothing

- **Found by** an independent tester, whose model of sessions complained only in runs with `KILL QUERY`.
- **How it showed.** `ROLLBACK` gave 1317, which says that only the statement was undone. The transaction had ended, so the client's next write would commit alone.
- **Cause.** After it has ended the transaction, a `ROLLBACK` waits until what that read is durable. The wait could be interrupted.
- **Fix.** Like a commit, it now heeds only the end of its session and its timeouts.
- **Test.** `TestKillQueryDoesNotFailARollback`.
- **Cost.** `KILL QUERY` no longer ends that wait. `KILL` does.
