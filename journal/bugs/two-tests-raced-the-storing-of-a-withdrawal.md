# Two tests raced the storing of a withdrawal

CI found that `TestANodeWithdrawsItsDoubtWhenItOpensTheDatabaseAgain` failed under `-race`. Run alone, with three copies side by side, it failed about one time in five. Repeating its neighbours showed the same in `TestAWithdrawnDoubtReachesALaterOwnerAndItsCopies`.

- **Cause.** The tests were wrong. A read takes a withdrawal from memory, and a background worker then stores it. One test crashed the owner, and the other read the manifest, while that worker was running. A real node that crashes then leaves a needless refusal at worst.
- **Fix.** Both wait until the worker is idle, with no virtual time passing, and assert the same. The first then passed 1,200 runs.
