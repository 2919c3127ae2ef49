# The connection of a dropped account got the privileges of the next account of that name

An account was dropped and created again for another tenant. Its old connection, on a node that had run nothing in between, read that tenant's rows.

**Cause.** A session knew its account only by name, and a node closed it only if it happened to load the accounts while the name was missing.

**Fix.** Each account has a random ID. A login takes it, `COM_RESET_CONNECTION` keeps it, and a forwarded session carries it (cluster version
`AccountIdentities`). `account.Principal` gives privileges only while an account has that ID, and each statement ends a session that has none.
An owner that lacks the account reads the system database once more first, since it may be the last node to hear of a new account.

The ID is in the `attributes` field, which earlier builds keep, so it is in force before an upgrade is finalised. An account that an earlier build
created has none. Its ID is a hash of its password and of the second in which that was set, so even an earlier build's drop and create is noticed.

**Cost.** About 50 bytes for each account. If an earlier build changes the password of an account without a stored ID, upgraded nodes close its connections.
A client of an earlier build's node forwards no ID, and is still known by name.

**Tests.** `TestAQuietNodeTellsADroppedAccountFromTheNextOfItsName`, `TestResettingAConnectionDoesNotReviveADroppedAccount`,
`TestAnOwnerThatHasNotHeardOfANewAccountServesIt` and `TestAnIdentityLastsAsLongAsItsAccountUnderEitherBuild`.

`COMMIT` skips the check that begins every other statement, so on a quiet node a dropped account could still commit its open transaction. A commit that has written
already refreshes the names, and now asks about the account as well. Test: `sql/wire` TestADroppedAccountCannotCommitOnAQuietNode.
