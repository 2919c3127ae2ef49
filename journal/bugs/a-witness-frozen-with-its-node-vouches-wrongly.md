# A witness that is frozen with its node vouches for a lapsed lease

- **Found by** the model of [witnesses](../a-lease-timed-by-a-witness.md), and named a bug by a review. **It is open.**
- **How it showed.** Two nodes were frozen with their clocks stopped, as when their host is suspended. A third took over and changed a row. After the thaw the old owner answered with the old row, in 2 of 8 runs with real processes.
- **Cause.** The witness's clock missed the same time as the owner's, so both found the lease young. A store whose dates fall behind by as much does the same to a lone node.
- **What was tried.** A witness is chosen in another zone where there is one, and one with the node's own clock is passed over. That leaves two virtual machines of one host and zone, or a whole cluster that is suspended.
  Asking more peers only needs more of them frozen. The one cure is a slot in the store for each request, which makes every cached read take 50 to 200 ms and an idle reader cost PUTs. A lone node pays nearly that, and its main job then needs twice the connections. We did not impose it on clusters.
- **Test.** `TestKnownBugAnOwnerThatWasFrozenWithItsWitnessConfirmsNoStaleRead` is expected to fail. It is a simulation, since real nodes often hear of the takeover first.
