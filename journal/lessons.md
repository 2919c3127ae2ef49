# Ten lessons

These are the ones that we would tell somebody who was starting again. Each links to the page that has the evidence.

1. **Wait for the fastest request, and not the slowest.** If each segment of the log repeats every record that is not yet durable, a commit waits for the
   first of several PUTs. Its p99 was 157 ms, where a pipeline in order gave 207, and on a rough store 165 against up to 2,500. It costs six times the bytes,
   and uploads are free. [The log](log.md). The same idea later cut [cold reads](raced-reads.md) and [takeovers](rough-takeovers.md).

2. **Trust the store for one thing, and treat every other answer as a hint.** Even a refusal proves little. We thought that a seal in answer to a PUT meant that
   the commit had failed, but an earlier try of the same PUT may have succeeded. [Fencing](fencing.md), [eventual consistency](eventual-consistency.md).

3. **Let one small mechanism be responsible for correctness, so that the rest may guess.** Validation makes transactions serializable, and locks only order them.
   That let us take locks away, pass rows on early and turn clients away without another proof.
   [Concurrency control](concurrency-control.md), [pipelined hot rows](pipelined-hot-rows.md).

4. **The limit was one row, and not the store.** We expected the log or the checkpoints to give way first. A row that is locked for five round trips of 1 ms takes 200
   commits a second whatever the engine, and its queue then takes every connection. [The baseline](baseline.md), [load shedding](load-shedding.md).

5. **A benchmark that we wrote flattered us.** Our sale had a p99 of 160 ms. A mix written without sight of the code collapsed to 2,000 commits a second from 1 ms away,
   and 400 quiet tenants waited twice as long as one busy one, at twenty times the price. [The main job](main-job.md), [the shared log](shared-log.md).

6. **Correcting a library from outside does not converge.** Our patches to the SQL library's planner grew from 900 lines to 8,450, and one random statement in 500 was still wrong.
   Replacing it cost no CPU, but nearly doubled the SQL code, which we had hoped would not grow. [A planner of our own](planner.md).

7. **A difference that is documented is still a wrong answer.** We had listed a lock that held nobody off, and dropped result sets, as differences from MySQL.
   Several answers that we had put down to MariaDB's dialect were our own mistakes. [Accepted differences](accepted-differences.md), [LOCK TABLES](table-locks.md).

8. **A test that passes may be blind, so plant bugs for it to find.** The tree's model test passed at once with full coverage, and missed four planted bugs of nine.
   The transactions' oracle missed two of eleven. [Delta pages](delta-pages.md#what-went-wrong-on-the-way), [the simulation](simulation.md).

9. **A checker must not ask the system that it checks.** The outside check judged restores by the times that the nodes gave, and so passed while a wrong clock lost
   22,208 commits from a restore. [Wrong clocks](clocks.md), [checking from outside](outside-check.md).

10. **A mechanism that protects the system can be what stops it.** Sending a statement again after a failover let one query end three nodes. The cure, suspending
    its account, then locked out innocent accounts, root among them. Each now acts on less, and for less time, until there is more evidence. [Suspension](suspension.md).
