# `CREATE USER` was enough to set root's password

- **Found by** an independent tester of clients.
- **How it showed.** An account with only `CREATE USER` altered root, and so could log in with every privilege. MySQL gives 1227.
- **Cause.** MySQL guards such accounts with `SYSTEM_USER`, which Varve lacks. Nothing looked at what the altered account held.
- **Fix.** `SUPER` now plays that part. Only an account that has it can alter or drop another that has it, or that could take it through a role.
- **Test.** The last scenario of `sql/wire/testdata/accounts.txt`.
- **Cost.** An account that manages others needs `SUPER` to manage administrators. As in MySQL, `CREATE USER` can still set the password of any other account.
