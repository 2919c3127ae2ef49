# A search's relevance counted rows that never committed

An independent tester searched while an `INSERT` of other rows waited for the store, and got a relevance that no committed state has.

The table's rows were counted in the transaction's snapshot, by a call that is meant for read-ahead, and for which no reply waits. They are now counted in the visible state, by `Txn.CountVisible`.

It costs a search one more snapshot. Test: `sql/session` TestARelevanceCountsNoRowThatIsNotDurable.
