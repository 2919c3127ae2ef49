# A flooded database was slow to move

- **Found by** a review, of the promise checker's runs.
- **How it showed.** With `-overload 4000` and seed 9152707, the database with the crowded rows took up to 65 s to move.
- **Cause.** A move waits for the running `CALL`s. Stacks showed some ninety of them in the queue for admission, which ignored their urgency. Others were first in a row's queue, but its holder stood in another. And a hundred waiters for a table each searched all row waits for a deadlock, ten times a second, under the lock table's mutex.
- **Fix.** Statements that a move waits for are admitted at once, and the holders of their rows inherit their urgency. A waiter that holds nothing does not search.
- **Test.** `TestAMoveDoesNotWaitForItsHoldsToBeAdmitted`, and `TestAMoveDoesNotWaitForTheBacklogBeforeTheHolderOfAHoldsRow`. The search has none. The whole case is `make promisecheck SEED=9152707 DURATION=70s FLAGS='-overload 4000 -faults none,kill,pause,move -tenants 4 -weather 0'`.
- **Cost.** While a move waits, the waiters are scanned 20 times a second.
