# What check.sh does with the model of the quick log.

# The sizes of state.pml. The largest come first, to start first.
configurations='
# name         STORES EMPTIED SLOTS WINDOW SUCCESSORS LEASE PROOF       PARTS
move           3      1       3     2      1          0     READ        MOVE
long-log       3      1       3     2      1          0     READ        0
two-successors 3      1       2     1      2          0     READ        SHARED
trim           3      1       3     1      1          0     READ        TRIM
strays         3      1       2     2      1          0     READ        STRAYS+TRIM
short-log      3      1       2     2      1          0     READ        FOLLOWER+REFUSAL
short-trim     3      1       2     1      1          0     READ        TRIM+FOLLOWER
short-move     3      1       2     1      1          0     READ        MOVE+FOLLOWER+REFUSAL
lease          3      1       2     2      1          1     READ        0
lease-chain    3      1       1     1      2          1     READ        0
shared-lease   3      1       1     1      2          1     READ        SHARED
lease-move     3      1       2     1      1          1     READ        MOVE
copy           3      0       2     1      1          0     READ        COPY+TRIM
one-store      1      0       4     2      2          0     READ        TRIM+FOLLOWER+REFUSAL
always-read    3      3       1     1      1          0     ALWAYS_READ FOLLOWER+REFUSAL
bench          3      1       2     2      1          0     BENCH       FOLLOWER
leased         3      1       2     2      1          1     LEASED      FOLLOWER
guarded        3      1       2     2      1          0     GUARDED     0
fourth         4      1       2     2      1          0     FOURTH      0
'

rules='
# BUG_...             configuration  promise
WIN_IN_ONE            short-log      durable
WIN_WITHOUT_MARKER    short-log      fenced
RENEW_WITHOUT_MARKER  lease          fresh
SEAL_WITHOUT_MARKER   short-log      durable
MARKER_BEFORE_SEALS   short-log      durable
MARKER_SENT_TWICE     short-log      durable
SEAL_IN_ONE           short-log      durable
DIFFERENT_WINDOWS     long-log       fenced
SEAL_BELOW_FLOOR      short-trim     durable
SEALER_TRUSTS_404     short-log      durable
DROP_LONE_SEGMENT     short-log      durable
WAIT_FROM_CLAIM       lease          fresh
LOSER_KEEPS_WAIT      shared-lease   fresh
READ_LAST_AGAIN       short-log      readable
END_BEFORE_ARCHIVE    short-log      readable
ARCHIVE_ONE_MEMBER    short-log      readable
SEALS_DECIDE          two-successors durable
SWEEP_EVERYWHERE      strays         fenced
SWEEP_BEFORE_END      strays         durable
REFUSE_FROM_SEALS     short-log      honest
REFUSE_FROM_ONE_STAY  short-move     honest
FOLLOW_ONE_STORE      short-log      settled
FOLLOW_WITHOUT_MARKER short-log      settled
VOUCH_BEYOND_BASE     short-log      settled
MOVE_BEFORE_MANIFEST  short-move     durable
DROP_EARLY            short-move     settled
NO_LOG_ID             copy           apart
COPY_ENDS_INHERITED   copy           apart
SWEEP_BY_NUMBER       copy           apart
ZONAL_ALONE           one-store      readable
STALE_MARKER          short-log      fenced
EMPTIED_GRADUALLY     short-log      durable
TWO_EMPTIED           short-log      fenced
READ_BESIDE_CREATE    short-log      fenced
ONE_MARKER            short-log      fenced
IGNORE_BENCH          bench          fenced
LEASED_WITHOUT_WAIT   leased         fenced
LEASED_AND_FROZEN     leased         fenced
'

scenarios='
# scenarios.pml    configuration
OneStoreCutOff     short-log
LastCopy           short-log
FalseWin           short-log
KeptBehindSeals    short-log
FollowerAhead      short-log
RivalEnds          two-successors
TrimmedAndSwept    short-trim
TwoStoresOut       short-move
BothStays          move
ReadDuringTakeover lease
ServesAfterLease   lease
CopyAhead          copy
CopyBehind         copy
'
