# One setting ended a recovery

- **Found by** an independent tester, as a lead.
- **How it showed.** After `SET GLOBAL server_id = NULL`, every `varve recover --all` failed before it had recovered any database.
- **Cause.** The NULL was stored as the text `<nil>`, which cannot be set again. A recovery sets the globals first, and stopped at any error.
- **Fix.** A global cannot be set to NULL. A recovery names a setting that is refused, goes on, and exits with 1.
- **Test.** `TestASettingThatIsRefusedDoesNotEndARecovery`.
- **Cost.** None.
