# What a transaction read of the catalog before its first rows was not part of it

One committed transaction saw in `information_schema` that a table did not exist, and then copied a row from it. Until a transaction uses rows it belongs to no database, so such a read ran in an auxiliary
transaction that ended with the statement.

Keeping that transaction would not do, since the read may be answered on another node than the owner, from a stand-in. The session keeps a stamp of each schema that it has shown, and forwards the stamps with
its state (cluster version `CatalogReads`). When a database becomes the main one, and again in each replay, its stamp is read in the transaction and compared. A difference is error 1213.
So is a second read of the current database's catalog that finds another schema.

The tests are `sql/wire` TestWhatATransactionReadsOfTheCatalogIsValidated and TestATransactionSeesOneSchemaOfItsDatabase, and `cluster` TestReadsOfTheCatalogFollowATransactionToItsOwner.

The stamp covers the whole schema, so at first such a transaction also got 1213 after a change to a table that it had not asked about, even a `TRUNCATE`. With autocommit off, one `DESCRIBE` was enough.
The session now keeps the statements behind its stamps, and replays them when a stamp differs. The tests are TestAChangeOfSchemaSparesTransactionsWhoseAnswersItLeavesAlone and TestAReadOfTheCatalogIsNotRepeatedWithOtherVariables.
The needless 1213 remains if those statements ran on another node, exceed 128 KiB, or were followed by a `SET` with autocommit off.

The schemas of other databases, and the list of databases, are current
as of each statement, because a transaction covers one database. A node of an earlier build is not sent the stamps.
