# A test lost its connection before it had it

- **Found by** CI, under `-race` at a load of 130.
- **How it showed.** `TestAPeerWhoseDialsFailAtOnceLosesItsConnections` failed in its set-up, with "no answer".
- **Cause**, from reading. The host is meant to drop the visitor's connection, and could do so before the visitor's `Dial` had returned.
- **Fix.** The host begins to watch only once it has. Varve is unchanged.
- **Seen in the same run, and not changed.** `TestOnlyItsOwnCrashCountsAgainstAStatement` found no strike at once. A crash waits only 3 s for its witness, and starvation probably took longer.
