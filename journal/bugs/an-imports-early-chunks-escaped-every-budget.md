# An import's early chunks were held outside every budget of memory

A tenant sent chunks 1 to 40, of 60 MB each, and never chunk 0. A node with `--memory 1GiB` then held 2.3 GiB, even after the tenant had disconnected.

The feed limited the chunks that wait for an earlier one by their count alone. They belonged to no statement, so the watchdog could not take them back.

They may now take a quarter of the job's memory. One that does not fit is refused with 50001. Making it wait would have held the same memory in its statement.
`varve import` sends it again when the earlier chunks have been answered.

Test: `TestChunksThatWaitForAnEarlierOneStayWithinTheJobsMemory`.

Cost: on a small node some chunks are sent twice, and any other client of the protocol must be ready for that refusal.
