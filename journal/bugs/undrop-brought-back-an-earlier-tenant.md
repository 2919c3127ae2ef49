# `undrop` brought back an earlier tenant's database

An independent tester dropped two databases of one name, the second with a short retention. Once that had ended, `varve undrop` brought back the first, which the second tenant's grants could read.

The search went through the tombstones that could be restored, and so never saw the expired one. It now goes through the name's former holders, which outlast their tombstones, and stops at the last that was dropped. `branch`, `backup`, `retain` and `check` share that search.

A holder that was renamed, dropped and forgotten cannot be told from one that was dropped under the name. The earlier database then needs its ID.

Test: `tenant/lifecycle` TestAnEarlierTenantNeverStandsInForOneThatHasExpired.
