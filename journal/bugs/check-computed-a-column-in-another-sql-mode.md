# `varve check` computed a column in another `sql_mode`

An independent tester indexed `DATE(born)`, and inserted `'1980-00-00'` with `IGNORE`. The node indexed NULL, and the check called the table damaged.

The check used a bare context. That has the global `sql_mode`, which only a node sets to Varve's default. The check, and the workers that build an index, now name their mode. Tests in one process could not see this, so the test runs the command.

Test: `test` TestACheckComputesAVirtualColumnAsANodeDoes.
