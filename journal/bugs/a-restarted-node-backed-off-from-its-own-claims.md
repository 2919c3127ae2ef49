# A restarted node waited up to a minute to avoid a duel with its own dead run

Each unfinished takeover counted as a sign of a duel, even if an earlier run of the same node had made them all, as in a crash loop.

A node without a cluster now skips the pause when the claim bears its own address. It does so once for each database, because two machines that both
keep the address 127.0.0.1 can really duel.

Test: `TestARestartedNodeDoesNotBackOffFromItsOwnClaims`.
