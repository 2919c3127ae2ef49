# A write committed, and then failed in its cursor

An independent tester ran `DELETE ... RETURNING` with a server-side cursor, while the spill space was used up. The rows were deleted, and the client got 1105 and never saw them.

The cursor was filled after the commit. Now a statement that may write opens no cursor, as a `CALL` already did not: its rows follow at once, which the protocol allows. To answer 50002 would have been true, but would still have lost the rows.

The client must take all of such a result at once. Test: `sql/wire` TestAWriteOpensNoCursor.
