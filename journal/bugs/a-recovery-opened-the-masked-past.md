# A recovery under another name opened the masked past

An independent tester masked a branch, backed it up, and recovered it as `staging`, on which a developer had a standing grant. The developer's `AS OF` returned the unmasked rows.

The guard asked which names that ID had lost. A recovered database has a new ID, and its source's history. Its first manifest says where that history ends, and any earlier time now needs a grant on `*.*`.

Recording the source's names was the first plan. But a name in another cluster says nothing about this one's grants, and databases that release 0.3.0 recovered have no such record. The first `AS OF` after a database opens costs one more read.

Test: `test` TestARecoveryOpensNoPastToTheGrantsOnItsNewName.
