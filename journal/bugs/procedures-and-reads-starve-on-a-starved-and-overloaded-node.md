# Statements waited 150 s on a node that was both overloaded and short of processors

We ran `make promisecheck SEED=9152707 DURATION=70s FLAGS='-overload 4000 -faults none,kill,pause,move -tenants 4 -weather 0'` on four cores. It passed five times running. The next three runs, of a later build, shared those cores with builds and tests, and broke "no hang". A ninth, which had the cores to itself, passed. No answer was wrong.

- **In one,** 31 reads that had begun just after a kill had no reply in 150 s. The stacks had over 1,100 statements waiting for a turn, and as many for rows. We did not find out where those reads waited.
- **In the second,** two procedures that had committed a part were still running after 150 s, and a move waited for them. One that did finish had been retried nine times, and had waited 83 s for locks. Each retry may wait a whole lock timeout, and nothing bounds their sum but the number of tries.
- **In the third,** a move again took over 150 s. A node was replaced meanwhile, which left seven procedures in doubt.

The causes were in the queues for rows, and needed no starved node. [One ticket and one budget](../one-ticket.md) cured them.

## An hour of it

We ran `-duration 60m -seed 20270109 -overload 2000 -tenants 4 -retention 10m` on 41d837a6, with three nodes and all their clients on four cores, which other work shared. It made 1,399,621 commits through 135 faults.
No rule on data, isolation or memory was broken, and no node panicked. But 282 statements had no reply in 150 s, of which the first four were procedures that commit. Once, six sessions were not served 89 s after a fault.
And a check of limits met a stopping node's 1317, which it does not allow for. So the hour did not pass.
