# A temporary table discarded a consistent snapshot

- **Found by** an independent tester.
- **How it showed.** After `WITH CONSISTENT SNAPSHOT`, a report saw later commits once it had filled a temporary table, or said `EXPLAIN ... FOR UPDATE`.
- **Cause.** Any statement that looked like a write made the transaction an ordinary one.
- **Fix.** Those that may write no stored table do so only when they reach one.
- **Test.** "a consistent snapshot outlasts what writes no stored table", in `lastholder.txt`.
- **Cost.** In a session with temporary tables, that first write may be replayed.
