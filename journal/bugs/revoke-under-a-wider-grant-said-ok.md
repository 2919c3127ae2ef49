# A REVOKE under a wider grant could succeed and leave the privilege

With `SELECT ON d.*` and `INSERT ON d.t`, `REVOKE SELECT ON d.t` succeeded and changed nothing. It should have failed with 1141.

**Cause.** The check asked only whether the account held nothing at all at that level.

**Fix.** It asks about each privilege that is named. `REVOKE ALL` names whatever is held at its level, so it can still clear a table under a wider grant.

**Test.** "REVOKE of a privilege that is held only at a wider level fails, whatever else is held" in `wire/testdata/grants.txt`.
