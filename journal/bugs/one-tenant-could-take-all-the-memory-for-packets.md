# One tenant could take all the memory for large statements

Beside one tenant's statement of 26 MB, another's insert of 1 MB waited for as long as that ran. Only a message's first piece was charged to its database's
share. And the share was that of the current database, so an account had another for a session with no database.

Every piece is now charged, to the database and to the account. A message that is larger than its share takes only the share, and the node's one overdraft.
An account's share is larger than a database's, or an application that uses one account for many databases would let one of them stop the rest.

The tests are `TestOneTenantsPacketsDoNotHoldUpAnothers` and `TestAnAccountHasOneShareWhateverItsDatabases`.
