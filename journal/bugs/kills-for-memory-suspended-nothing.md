# Kills for memory, below every limit that a node can read, suspended nothing

A review found that a program which kills large processes could end every node, one after another, for one retried statement. Each death looked like any `kill -9`.

Such a killer can strike only while a process is growing larger than it has ever been. So a death within 2 s of a new peak now counts against a suspect
that holds an eighth of the process's memory, and at least 64 MiB.

At first two in a row suspended its shape for 30 s, and a review found that two kills by hand then suspended a harmless query. The two cases send the same signal to the same process at the same size,
so only a further try tells them apart, and that may cost a node. The cluster now takes that risk while it has a node to spare: it takes four such deaths, or two on a node that has no other in touch.
A tester found that such a suspension ended as soon as a node restarted. The last node now marks those deaths, so they keep their weight on every node.

The cost: a killer ends up to four processes, if they restart meanwhile. And four kills by hand, or two that leave one node, each at just such a moment of the same statement, still suspend it for 30 s.
Tests: `TestKillsCountOnlyAgainstAStatementThatWasSwellingItsNode` and `TestTwoDoubtfulKillsSuspendAStatementOnlyOnTheLastNode`.

**Still open.** A review found that the reproductions had been removed though the bug was only narrowed, so they are back in `test/knownbugs`. We see no fix that keeps both halves of promise 33.
A process gets the same signal at the same size in both cases, so any number of kills that spares the harmless query lets a fatal one end that many nodes. The wrong suspension is the smaller harm: it is a clear error, and lasts 30 s.
