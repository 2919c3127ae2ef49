# Open: a ruined last segment shuts its neighbours

If [both summaries](a-corrupt-last-segment-shut-every-member.md) of a dead node's last shared segment are damaged, none of the log's databases opens. **Found by** a review.

No reader can do better. Take two histories that differ only in whose commit the last segment holds. One PUT acknowledged that commit, so every other object is the same in both.
Once that object is ruined, the two stores are equal, and to open either database loses an acknowledged commit in one of them. So the error, which names the object, is the only right answer.

A writer could put the members' list in a second object. But a commit could then be acknowledged only when both had landed: otherwise a missing list again says nothing.
That doubles the shared log's requests, which it exists to save, and has every commit wait for the slower of two. It was not built. Damage to both objects would bring the same result.
