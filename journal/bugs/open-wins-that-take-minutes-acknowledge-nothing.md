# Open: wins that take minutes acknowledge nothing

While every segment needs over two minutes of retries, the segments land but no commit is acknowledged. Clients get 50002, and nothing is lost. **Found by** a review.

A late win proves nothing by itself: an operator may have given the segment up, and its waiver may have gone. A later win [vouches for it](an-old-renewal-vouched-for-a-segment-that-was-given-up.md) for two minutes, which a successor waits out.

- **Tried: let any win vouch.** Both reproductions then pass, but TestARecentRenewalDoesNotVouchForACommitThatTheDatabaseHasOpenedWithout fails, with an acknowledged commit that the database lacks.
- **A longer limit** only moves the line, and a successor of release 0.3.0 would not wait it out.
- **Looking for a successor's claim** decides nothing, since a 404 or a listing may be stale.
- **Left to try:** to win the next manifest after a late win. That is a change of the protocol, and needs one more write from a store that takes one in minutes. The client's 30 s would long be over.
