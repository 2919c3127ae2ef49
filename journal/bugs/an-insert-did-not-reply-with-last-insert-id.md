# The reply to an INSERT left out LAST_INSERT_ID(n)

A counter that is kept with `INSERT ... VALUES (k, LAST_INSERT_ID(1)) ON DUPLICATE KEY UPDATE` gave the driver 0 for its first number.

- **Cause.** The binder looked for the call only in assignments.
- **Fix.** The function notes that it has been called.
- **Test.** `TestTheReplyToAnInsertCarriesLastInsertID`.
