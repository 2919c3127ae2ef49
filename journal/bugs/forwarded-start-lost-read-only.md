# SET TRANSACTION READ ONLY was lost when the start of the transaction was forwarded

`START TRANSACTION WITH CONSISTENT SNAPSHOT` used the setting up on the client's node, found the database elsewhere, and began a read-write transaction there.

The setting is now put back, unless it belonged to a transaction that the statement has ended. The test is `TestForwardedStartKeepsSetTransaction`.
