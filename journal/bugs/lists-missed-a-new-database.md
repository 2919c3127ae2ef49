# `SHOW DATABASES` and `information_schema` missed a database whose creation had been acknowledged

`CREATE DATABASE` waits only 500 ms for other nodes to hear of it. A lookup by name made up for that by asking the system database after a miss, but
lists came from the node's copy, which may be 30 s old. A node that was paused or cut off therefore left the database out, with no error.

A list now reads the system database first. A query that names its databases, all of which the node knows, does not: a name is never taken away until every node has heard.
The test is `cluster` TestListsHaveADatabaseThatTheNodeHasNotHeardOf.

A list costs one request to the owner of the system database, and a trip to the store if that database's lease has lapsed. While it cannot be read, lists wait and then fail.
