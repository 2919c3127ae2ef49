# A step that ran again added to a variable twice

- **Found by** an independent tester. 0.3.0 has it.
- **How it showed.** Under autocommit, a procedure ran `SELECT total + charge(1) INTO total`, where the function wrote. After a conflict it stored one charge of 11, and an invoice of 21.
- **Cause.** Such a step has its own transaction, and runs again if its commit conflicts. The session's variables were put back first, but not the routine's, which `INTO` had set before the commit.
- **Fix.** They are put back too. `SET`, `FETCH`, `GET DIAGNOSTICS` and `OUT` arguments assign outside the step's transaction, so `INTO` was the only way.
- **Test.** "a procedure's statement that runs again finds its variables as they were", under `TestScriptsWithEveryStatementRunAgain`. Two versions with a second session passed without the fix: after a wait for a lock, the conflict comes before the assignment.
- **Cost.** One small map for each `SELECT ... INTO` of a routine.
