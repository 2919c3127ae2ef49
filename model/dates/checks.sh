# What check.sh does with the model of commits that are dated ahead.

configurations='
# name        COMMITS TICKS
three-commits 3       7
'

rules='
# BUG_...            configuration promise
VISIBLE_ONCE_DURABLE three-commits timely
VISIBLE_ONCE_DUE     three-commits kept
DATES_FALL_WITH_LEAD three-commits current
READER_TRUSTS_TIMER  three-commits current
READER_TAKES_VISIBLE three-commits current
ARCHIVE_DURABLE      three-commits timely
HAND_OVER_DURABLE    three-commits timely
LEAD_OUTLASTS_LEASE  three-commits timely
'

scenarios='
# varve.pml configuration
QuickRead   three-commits
WaitingRead three-commits
'
