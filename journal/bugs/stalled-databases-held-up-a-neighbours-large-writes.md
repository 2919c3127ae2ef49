# Stalled databases held up a neighbour's large writes

A review found this among the known issues. The store refused the packs or blobs of some databases, which so kept their memory. With huge commits or values,
or many databases, they filled [the reserves](several-stalled-databases-stopped-large-commits.md) too, and a sound database's large writes waited until the store was mended.

Any reserve can be filled by those who cannot give it back. So the one for commits now has its own count, and lends only to a database that has just written a small pack, which it deletes again.
An upload needs no reserve. If others have held the room for 10 s, it goes while its statement waits, and that statement has the value in memory anyway.

The cost: on a node that is over its budget, an idle database's large commit waits for one more request to the store.
Tests: `TestNoNumberOfStalledDatabasesEmptiesTheReserve`, and the two beside it.
