# A login took the widest account that matched, and not the most specific

Beside `a@'%'`, the account `a@'127.0.0.%'` could never log in, and the wider account's password worked from its hosts. A host in capitals never matched.

**Cause.** The library takes the first match in stored order, where `%` comes first.

**Fix.** `account.Match` chooses the most specific host, for both password plugins and for the status page. The library's password checks
cannot be given an account, so `account.Authenticate` replaces them. New hosts are stored in lower case. Stored ones keep their spelling, since definers name them.

**Cost.** Accounts that were hidden now take effect, and hide wider ones. As in MySQL, that includes an anonymous account with a more specific host.
`localhost` still comes before `127.0.0.1`, so a store that has both behaves as it did.

**Tests.** `TestALoginTakesTheMostSpecificHost`, `TestALoginWithoutAPasswordHasItsAccountsHost`, `TestMatch`, and the scenario on a host's case in `wire/testdata/grants.txt`.
