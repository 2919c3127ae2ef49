# A node that was drained while its clock was disputed took databases again once the clock was mended

An operator may well drain such a node in order to repair it. But the node went back to the state that it had been in when the dispute began.
It now remembers what an operator last asked for, and goes back to that.

Test: `TestADrainOutlastsADisputeOfTheClock`.
