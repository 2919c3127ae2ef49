# A named lock with no current database had a holder on each node, and one in a second database was lost in silence

Two migration tools that connected to different nodes both got `GET_LOCK('migration', 0)`. A holder also lost such a lock as soon as it read a table on another node.
And a session with locks in two databases stayed connected when the second moved.

**Cause.** A lock with no database was taken on whichever node ran the statement. A session watched only the first database in which it had a lock.

**Fix.** Every lock has a home, and each home is watched from the moment of the grant. With no current database the home is the system database. The tool goes on to use a database that may be on
any node, so the client's node keeps the link to the home open beside the one in use. The names of those locks travel with the session, so it can release them anywhere, even inside a transaction.

**Test.** `TestANamedLockWithNoDatabaseIsOneInTheClusterAndFollowsItsHolder`, `TestTheHolderOfALockIsDisconnectedWhenItsHomeMoves`.

**Cost.** The list of names is new in a forwarded session, under the cluster version `GlobalLocks`. A move of the system database disconnects the holders.
