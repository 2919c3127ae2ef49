# A new account stopped a busy database

On a lone node whose store told no time, `CREATE USER` beside 64 writers stopped their database in 5 runs of 32, and every client got 50001. Nothing was lost.

- **Cause.** A commit is appended before a witness is asked, under [a warrant](../no-wait-for-a-witness-under-a-lock.md). If the witness cannot time the warrant, it holds only while no account or name changes.
  Writes knew that, and waited for the witness first. Commits did not. A witness that is new, or whose clock was set back, has the same effect for a moment on any store.
- **Fix.** Such a commit asks first, and then reads the accounts and names. Any change that it still misses overlaps it. Its record still waits for a later question, which can show a freeze.
- **Not taken.** Comparing only the commit's own account. A trigger or a view runs as its definer, so a commit rests on other accounts too.
- **Test.** `TestNewAccountsAndDatabasesFailNoCommitThatNoWitnessCanTime`.
- **Wrong guess.** That the node's first readings of the store's clock had been discarded. It had none.

Most tests that run a node in their own process use such a store, so any of them could fail now and then in this way.
