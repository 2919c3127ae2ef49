# A suspension ended before the crashed node was back

- **Found by** CI, when `TestAnAccountThatKeepsEndingNodesIsHeldOff` ran under `-race` on a loaded machine.
- **How it showed.** The node's restart and two commands took over 30 s, and by then the account was no longer suspended. A client that retried could have ended nodes faster than they returned.
- **Cause.** The first suspension was short because its evidence may be a coincidence. A crash report that names the statement is none, but got the same 30 s. A restart under load has taken 172 s.
- **Fix.** A suspension that rests on a crash report lasts at least 5 minutes. The test is unchanged.
- **Test.** `TestWhatIsSuspended`.
- **Cost.** Harmless statements of the same shape, from the same account, wait as long, unless an operator releases them.
- **Rejected.** Counting the 30 s from the node's return would leave the cluster unguarded while a node that never returns is being replaced.
