# A session turned into another account of the same name

When `app@localhost` was dropped, its connection stayed open as `app@'%'`, and could set that account's password. A session of `app@'127.0.0.1'`
became an `app@'%'` that was created later, and a role at `127.0.0.1` gave the privileges of the one at `localhost`.

**Cause.** Every check matched the account's host against patterns again, as if it were a client's address.

**Fix.** Patterns are matched once, at the login. After that a session has [its account's identity](a-dropped-account-became-the-next-of-its-name.md),
and a role is found by its exact key.

**Cost.** An owner of an earlier build still matches again. A session that it would take for another account is not forwarded to it, and gets 1235.

**Tests.** The scenarios on sessions and on roles of one name in `wire/testdata/grants.txt`, and `TestAnOlderOwnerIsSentNoSessionThatItWouldMistake`.
