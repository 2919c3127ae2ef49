# What check.sh does with the model of shared logs.

# The sizes of state.pml. The largest come first, to start first.
configurations='
# name         DBS  NODES RECORDS MOVES WRITERS SLOTS WINDOWS LEASES CLOCK DELETES
two-members    1212 1123  1100    0000  1999    3000  2111    1111   0     3
one-moves      1219 1123  1100    1000  1199    2100  2111    1111   0     2
own-log        1919 1123  1000    1000  1599    2100  2111    1111   0     3
two-successors 1211 1123  1100    0000  1999    3000  2111    1111   0     3
moving-lease   1919 1123  0000    1000  1199    1100  1111    2111   1     3
four-slots     1219 1123  1100    0000  1999    4000  2111    1111   0     1
there-and-back 1919 1123  2000    2000  1599    2200  1111    1111   0     0
both-move      1212 1123  1100    1100  1199    1100  1111    1111   0     0
own-log-twice  1919 1123  1000    2000  5199    3100  1111    1111   0     1
back-again     1919 1123  1000    2000  1599    2000  1111    1111   0     2
writing-heir   1211 1123  1110    0000  1799    2100  2111    2111   0     2
one-taken      1219 1123  2100    0000  1999    3000  2111    1111   0     3
shared-lease   1212 1123  0000    0000  1999    2000  2111    1111   1     3
debt           1211 1123  0000    0000  1799    1100  1111    2111   1     0
same-node      1211 1113  1010    0010  1999    3000  2111    1111   0     0
'

rules='
# BUG_...               configuration  promise
SWITCH_BEFORE_ADD       both-move      durable
SWITCH_SKIPS_SENT       there-and-back readable
DROP_LEAVERS_PARTS      one-moves      durable
DROP_LOSERS_PARTS       one-taken      durable
DROP_WHEN_ACKS_ARCHIVED one-moves      settled
DROP_BEFORE_SWITCH      one-moves      durable
KEEP_OLD_LEASE          moving-lease   fresh
RETURN_TO_OLD_FLOOR     own-log-twice  durable
NO_STAY_NUMBER          there-and-back readable
REFUSE_AFTER_SWITCH     one-moves      honest
REFUSE_WHILE_LOG_RUNS   one-moves      honest
RELEASE_UNDRAINED       one-taken      settled
FLOOR_FOR_ONE_MEMBER    one-taken      readable
FLOOR_FORGETS_LEAVER    own-log        readable
CLOSING_LEAVES_FLOOR    one-taken      readable
SEAL_FROM_MEMBER        four-slots     durable
LAST_END_WINS           one-taken      readable
TAKE_ONLY_LAST_STAY     one-moves      durable
READ_COLLECTED_LOG      one-taken      readable
MISSING_MEANS_IDLE      two-successors durable
NO_SECOND_LOOK          one-taken      readable
IGNORE_POSITIONS        two-successors durable
WAIT_FROM_CLAIM         shared-lease   fresh
WAIT_FROM_OWN_END       shared-lease   fresh
NO_WAIT_IF_ENDED        shared-lease   fresh
NO_WAIT_IF_COLLECTED    shared-lease   fresh
DROP_STAYS_BEFORE_WAIT  debt           fresh
COLLECT_FOR_ONE_MEMBER  one-taken      readable
COLLECT_WHEN_DESERTED   back-again     readable
JOIN_COLLECTED_LOG      back-again     durable
SWEEP_SEALS             one-taken      durable
'

scenarios='
# scenarios.pml    configuration
BothTaken          two-members
BystanderGoesOn    both-move
RecordInTwoLogs    both-move
LateAcknowledgment both-move
Refusal            one-moves
ThreeStays         there-and-back
OwnLogAgain        own-log-twice
CollectedBySelf    back-again
CollectedAndSwept  one-taken
OvertakenFails     two-successors
TwoLeasesRunning   moving-lease
JoinsClosedLog     same-node
'
