# A database's cached descriptions had no limit

`SHOW TABLES` of 210 views of 2 MB took a node to 2 GiB, which it kept after the client had gone. Two caches kept every description for as long as the database was open.

Now each keeps 4 MiB of stored descriptions. Beyond that, a decoded one is shared only while something uses it. A listing asks for working memory for the rest, and so does an outline for another node.
So a larger catalog is decoded more often, and listing a vast one fails with 3170. The limit is for each database, not for the node. The test is `TestADatabaseKeepsFewDescriptions`.
