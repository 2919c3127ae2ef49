# FOR SHARE in a function locked nothing

- **Found by** an independent tester.
- **How it showed.** Under autocommit, or after `WITH CONSISTENT SNAPSHOT`, a function's `FOR SHARE` read the old value, and neither waited nor held off a writer.
- **Cause.** Those transactions run on a snapshot until a statement's own text asks for a lock. A function's body counted only if it wrote, or said `FOR UPDATE`.
- **Fix.** The plan records any locking clause of its functions, and such a transaction then leaves its snapshot as it would for a write.
- **Test.** "FOR SHARE in a function locks under autocommit, and after a consistent snapshot", in `storedfunctions-own.txt`.
- **Cost.** The statement counts as one that may write. It goes to the owner, and a read-only database refuses it.
