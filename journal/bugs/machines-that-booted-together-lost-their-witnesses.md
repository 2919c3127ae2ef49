# Machines that booted together lost their witnesses

- **Found by** an independent check of the promises, with three nodes whose times since boot were 0.15 s apart.
- **How it showed.** After each peer had once answered half a second late, a cached read took 109 to 138 ms in place of 0.6, until a restart. Nothing reported it.
- **Cause.** A peer was taken for the node's own machine, for good, if its time since boot fell between the question and the answer. That is true of any peer whose answer takes longer than the gap between the boots.
- **Fix.** Peers send their kernel's boot ID, and a different one proves another machine. So does one reading outside the interval, and that proof lasts. A peer is dismissed only without either proof, and after an answer that took under 20 ms.
  The metric `varve_witnesses` and a warning show a node that has none.
- **Not taken.** Going by boot IDs alone. Machines that were cloned while running share one, and the previous release sends none.
- **Tests.** `TestOnlyAPeerOnThisMachineIsDismissed` and `TestANodeCountsItsWitnesses`.
