# Prepares behind a loss let half a transaction commit

- **Found by** an independent tester, with Node's mariadb driver under faults.
- **How it showed.** A transaction ran three `execute` calls at once, its owner was killed, and the application rolled back. The second and third rows were committed.
- **Cause.** The driver sends its prepares ahead, and each execution when that prepare is answered. The first prepare reported the loss, and the others succeeded, as a prepare uses no rows. So their executions came behind the `ROLLBACK`, and committed alone.
- **Fix.** A lost transaction refuses to prepare whatever it would refuse to run.
- **Test.** `TestALostTransactionRefusesPrepares`.
- **Cost.** A client that prepares its retry before its `ROLLBACK` or `BEGIN` gets the error again.
- **Wrong guesses.** Refusing only the prepares that were seen to be sent ahead would have missed those that were still on the network.
