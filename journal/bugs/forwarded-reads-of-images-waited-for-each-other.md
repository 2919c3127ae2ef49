# Forwarded reads of images waited for each other, and lost their transactions

Two nodes of 256 MiB each had twelve clients that read images of 8 MiB from the other's database. They finished 12 reads in 30 seconds, where they had finished 1,828 before
[replies were counted](a-forwarding-node-held-unread-results-uncounted.md). Sixteen clients of one node that each read five images of different sizes fared as badly.
Their transactions failed with 50001, and some were disconnected.

Replies were charged to working memory, which made two cycles. Each node's working memory was full of results that it was sending to the other, which had no room to receive them.
And a session kept the room of one batch of rows while it waited for room for a larger one. Only an eviction ended either wait, and a session that gave up had to drop its link.

Replies now have a budget of their own, and a session gives back each batch's room as soon as the client has been sent it. So whoever has some of that budget waits only for a client,
and whoever waits for it has none, and is never made to give up.

Test: `TestForwardedResultsWaitOnlyForClients`.

Cost: the new budget is a tenth of `--memory`, on top of the others.
