# Moving in: the client reads the source, and the server applies steps

## The problem
A tenant of 2 TB came in by a dump, and was offline for a day or two. It should stop its writes for seconds.
That takes a copy of a snapshot, the source's binary log from there, and a proof that the two are equal. [The guide](../docs/moving-in.md) has the commands.
