# 256 branches took away every restore

A database was branched 256 times, and every branch was dropped. `varve restore` was then refused until their retention ended. Nineteen branches a day got there.

- **Cause.** Each copy had a pin of its own in the source's manifest, and restores and branches had one limit.
- **Fix.** Restores have no limit, and the pins on one checkpoint [are folded into one](../pins.md#folding).
- **Tests.** `TestNoNumberOfCopiesTakesAwayARestore`, `TestBranchesOfATemplateShareAPinUntilTheLastIsGone`, and the simulation of seasons.
