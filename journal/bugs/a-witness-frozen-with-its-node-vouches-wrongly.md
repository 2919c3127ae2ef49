# A witness that is frozen with its node vouches for a lapsed lease

- **Found by** the model of [witnesses](../a-lease-timed-by-a-witness.md), and named a bug by a review. **It is open.**
- **How it showed.** Two nodes were frozen with their clocks stopped, as when their host is suspended. A third took over and changed a row. After the thaw the old owner answered with the old row, in 2 of 8 runs with real processes.
- **Cause.** The witness's clock missed the same time as the owner's, so both found the lease young. A store whose dates fall behind by as much does the same to a lone node.
- **What was tried.** A witness is chosen in another zone where there is one, and one with the node's own clock is passed over. That leaves two virtual machines of one host and zone, or a whole cluster that is suspended.
  Asking more peers only needs more of them frozen. The one cure is a slot in the store for each request, which makes every cached read take 50 to 200 ms and an idle reader cost PUTs. A lone node pays nearly that, and its main job then needs twice the connections. We did not impose it on clusters.
- **Test.** `TestKnownBugAnOwnerThatWasFrozenWithItsWitnessConfirmsNoStaleRead` is expected to fail. It is a simulation, since real nodes often hear of the takeover first.

## What was built to narrow it

A node reads up to four peers every 250 ms, but went only by the one that it asks. Now a freeze that any of them shows ends every lease from before.
With the witness frozen too and one other peer running, a lapsed lease passed for valid for 2 s in `TestAFreezeThatTheWitnessSharedEndsALeaseAtTheNextRollCall`, and now does for under 250 ms.
The store's dates and a step of the time of day were already used in that way, by `clock.Checked.Leaps`. None of these closes the window, so the known test still fails.

## Why no fix can close it

Take two runs that are alike until a moment at which an owner holds a fresh lease. In the first, a read arrives a moment later, and the old row is the right answer.
In the second, the owner and all the peers that it asks are frozen with their clocks. A successor commits a new row, they thaw, and the same read arrives.

Until a message comes from a machine that ran, every frozen machine has the same memory, clocks and inputs in both runs, and so does the same in both. An owner that answers from memory in the first run therefore answers wrongly in the second.
So a correct owner must wait, in every run and for every read, for a reply from a machine that is sure to have run if a successor did. Any set of peers can be frozen, since a successor needs none of them. Only the store takes part in every takeover.

That leaves a trip to the store for each read, of 50 to 200 ms, where the design asks for a p99 of 30 ms and promises cached reads under a lease. No design has both. `FROZEN_TOGETHER`, in [the model](../../model/frozen/varve.pml), is the second run.
