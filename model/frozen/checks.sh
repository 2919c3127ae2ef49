# What check.sh does with the model of a frozen owner.

configurations='
# name      TICKS LEASE RESTARTS GRACE
one-restart 4     2     1        0
forwarded   3     2     0        1
'

rules='
# BUG_...          configuration promise
OWN_CLOCK          one-restart   fresh
SILENCE_CONFIRMS   one-restart   fresh
SHARE_OLD_QUESTION one-restart   fresh
SHARE_OLD_SLOT     one-restart   fresh
TIMED_FROM_WIN     one-restart   fresh
IGNORE_RESTART     one-restart   fresh
FROZEN_TOGETHER    one-restart   fresh
NO_GRACE_IN_LEASE      forwarded fresh
READING_AFTER_QUESTION forwarded fresh
FROZEN_WITH_FORWARDER  forwarded fresh
'

scenarios='
# varve.pml      configuration
WithoutStore     one-restart
WithoutWitness   one-restart
AfterShortFreeze one-restart
DuringTakeover   one-restart
WithoutAsking    forwarded
'
