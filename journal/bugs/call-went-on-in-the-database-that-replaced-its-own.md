# A CALL went on in the database that had replaced its own

An independent tester replaced a database while its procedure was between two autocommit statements. The first had archived the old database's orders, and the second deleted the new one's. The `CALL` answered OK.

A statement was tied to one database by name, and by identity only while a transaction was open. It is now tied to the ID of the database whose rows it has used, and of the one that its routine came from.
Each step also checks that the routine's database still has its name, and no handler can swallow that error.

It costs each step a lookup of the name. Test: `sql/session` TestACallEndsWithItsDatabase.
