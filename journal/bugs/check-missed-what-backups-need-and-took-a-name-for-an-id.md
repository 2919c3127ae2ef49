# `varve check` missed what backups need, and took a name for an ID

An independent tester corrupted a database's first manifest, and a backup's roster. The check passed, while a first backup and `recover --all` failed. And a sound database whose name had 32 hex digits was called damaged.

The check read only the system database's first manifest, and of a backup only one database's editions. It now reads every database's first manifest, and with a backup the system database's editions, the rosters and the lists of the name's holders. Those are read again for each database that is checked.

A text stands for an ID only if the store has some object of that ID.

Test: `test` TestACheckFindsANameLikeAnIDAndAllThatABackupOrARecoveryNeeds.
