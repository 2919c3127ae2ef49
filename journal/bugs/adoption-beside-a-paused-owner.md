# Adopting a store beside a paused owner lost commits

- **How it showed.** A node with a quick log was paused. `varve adopt` accepted its store, and a second node took the database. The first then woke, and acknowledged 5 commits that were never found again. With etcd it was 3.
- **Cause.** After an adoption, a node takes earlier quick logs for those of another store, and ends them without seals. The command refused only a store whose owner answered.
- **Fix.** It also refuses a store with a quick log that has not ended, unless it is given `--no-node-remains`. Sealing such a log would stop the original of every drill, and a paused process cannot be told from a dead one.
- **What is left.** The check goes by listings, which may hide a log of the last seconds. It also passes a paused node that has no quick log yet, and begins one when it wakes. Both need an operator who adopts a store before its nodes have stopped.
- **Test.** `TestAStoreWhoseNodeIsPausedCannotBeAdopted`.
