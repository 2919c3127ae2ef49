# A running procedure went on after its grant was revoked

An independent tester revoked a grant while a procedure polled a table. It went on reading and writing, for two reasons.

- A definer's privileges were looked up once, on entry. The scope now gives only the account, whose privileges are those of the moment.
- A node loaded new accounts and names only when a client's statement began. On a quiet owner, a procedure never heard of a `REVOKE`, or that its database had been replaced. Each step of a routine now does the same.

A review had also noted that each kind of statement asks for its own privileges, so one that forgot would allow everybody. All now run inside `Checker.Guard`, which fails one that has succeeded without asking, unless its kind is listed as open to all.
A list of needs for each kind, made in advance, was rejected: most depend on names that are looked up as the statement runs. So the guard comes too late to undo an effect outside the transaction, though any test of such a statement would then fail.
Its first version failed a `KILL` that another node checks, which `test/promisecheck` found, and TestAKillReachesAnotherNode now covers.

It costs each step of stored code a look at the clock. Tests: "a running procedure loses what is revoked from its definer" in `sql/wire/testdata/definers.txt`, `sql/session` TestAProcedureOnAQuietNodeHearsOfARevoke, and `sql/privilege` TestAStatementThatAsksForNoPrivilegeFails.
