# What check.sh does with the model of reads on a replica.

configurations='
# name      COMMITS CHECKPOINTS
two-commits 2       2
'

rules='
# BUG_...          configuration promise
STREAM_APPENDED    two-commits   kept
NO_LEASE           two-commits   current
INDEX_IS_VISIBLE   two-commits   current
SHARE_OLD_QUESTION two-commits   current
READ_ALL_HELD      two-commits   timely
IGNORE_INGESTION   two-commits   whole
NO_HOLD            two-commits   spared
'

scenarios='
# varve.pml   configuration
Lingering     two-commits
AfterTakeover two-commits
Collected     two-commits
'
