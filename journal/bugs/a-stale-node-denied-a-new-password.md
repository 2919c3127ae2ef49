# A stale node denied a new password

- **Found by** an independent tester.
- **How it showed.** For 8 s after a thaw, 82 of 152 logins with a new account or password got 1045, which pools take for final. A node that was cut off did the same. No old password was let in.
- **Cause.** Only a login that had succeeded brought the accounts up to date, or was told that they were stale.
- **Fix.** One that is denied does so too. If the node cannot, or the account turns out to have changed, it gets 50001, which names no cause.
- **Test.** `TestALoneNodeThatWasFrozenDeniesNoNewAccount`.
- **Cost.** A wrong password waits for a witness, as a right one does.
