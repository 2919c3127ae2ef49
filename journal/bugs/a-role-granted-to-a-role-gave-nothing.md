# A role that was granted to a role gave nothing

After `GRANT reader TO staff` and `GRANT staff TO u`, the account lacked the privileges of `reader`.

**Cause.** Both the library and the check of a definer followed only one edge.

**Fix.** `account.Roles` follows the edges to the end, and visits each role once, so a cycle is harmless. Sessions, definers and the admin option all use it.
Such grants that are already stored take effect with the upgrade.

**Test.** "a role passes on the roles that it has been granted" in `wire/testdata/grants.txt`.
