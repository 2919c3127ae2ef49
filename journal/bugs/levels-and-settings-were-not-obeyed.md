# A transaction's level was lost, and some settings did nothing

An independent tester found that `COMMIT AND CHAIN` forgot `SET TRANSACTION ISOLATION LEVEL READ COMMITTED`, so the next transaction polled an old value. Ending the first had cleared the level; it is now carried over.
A change of the session's level also reached the open transaction, and now does not.

A review found the rest, each of which was listed as a difference:

| setting | now, as in MySQL 8.4 |
|---|---|
| `SET @@transaction_isolation`, `@@transaction_read_only` | With no scope they are for the next transaction. |
| `max_error_count` | It limits the rows of `SHOW WARNINGS`. |
| `interactive_timeout` | It is an interactive client's first `wait_timeout`. |
| `REAL_AS_FLOAT` | It reaches `CAST`. |

They cost nothing. Tests: the last scenarios of `readcommitted.txt` and `obeyed.txt` in `sql/wire/testdata`, and `sql/session` TestAnInteractiveClientHasItsOwnTimeout.
