# FOR SHARE in a function locked nothing

- **Found by** an independent tester.
- **How it showed.** Under autocommit, or after `WITH CONSISTENT SNAPSHOT`, a function's `FOR SHARE` read the old value, and neither waited nor held off a writer.
- **Cause.** Those transactions run on a snapshot until a statement's own text asks for a lock. A function's body counted only if it wrote, or said `FOR UPDATE`.
- **Fix.** The plan records any locking clause of its functions, and such a transaction then leaves its snapshot.
- **Test.** "FOR SHARE in a function locks under autocommit, and after a consistent snapshot", in `storedfunctions-own.txt`.
- **Wrong guess.** I first ran the statement as a write. An independent tester found that a read-only database then refused it; the next scenario in that file shows that.
- **Cost.** The statement goes to the owner.
