# A killed cutover left the import waiting

- **Found by** an independent tester.
- **How it showed.** After a cutover had died with its terminal, the import applied nothing and said nothing.
- **Cause.** It waited, with no deadline, for the cutover to end or to give the database back.
- **Fix.** A cutover changes the importer's note every second. After 30 s with no change the import claims the database, which fences the cutover.
- **Test.** `TestMovingInGoesOnAfterACutoverFallsSilent`.
- **Cost.** A commit a second during a cutover.
