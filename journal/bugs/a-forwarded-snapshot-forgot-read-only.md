# A forwarded snapshot forgot `READ ONLY`

- **Found by** an independent tester.
- **How it showed.** `START TRANSACTION WITH CONSISTENT SNAPSHOT` inside a `READ ONLY` transaction could write, if the session had no link to the owner yet. On the owner and in MySQL, the write gets 1792.
- **Cause.** The client's node ended the old transaction, found the database elsewhere, and sent the statement on without what it had inherited.
- **Fix.** A `BEGIN` that starts over passes those characteristics on, as `SET TRANSACTION` would.
- **Test.** `TestASnapshotThatStartsOverOnTheOwnerInheritsReadOnly`.
- **Cost.** None.
