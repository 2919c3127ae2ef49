# WITH ADMIN OPTION was accepted and lost

After `GRANT r TO u WITH ADMIN OPTION`, the account could not grant the role, and `SHOW GRANTS` lacked the option.

**Cause.** The library stores the option, but does not load it.

**Fix.** `account.Load` reads it from the stored bytes. Granting a role again now keeps one edge, which may gain the option but never loses it.
An earlier build still drops the option whenever it changes the accounts.

**Test.** "WITH ADMIN OPTION lasts until the role is revoked" in `wire/testdata/grants.txt`.
