# What check.sh does with the model of one log.

# The sizes of state.pml. The largest come first, to start first.
configurations='
# name       NODES SLOTS RECORDS WINDOWS LEASES CLOCK
five-slots   2     50    20      21      11     0
floor-chain  3     300   300     211     111    0
long-log     2     41    31      21      11     0
two-logs     3     220   110     221     111    0
lease-chain  3     210   110     211     211    1
wide-window  2     40    30      31      11     0
three-nodes  3     211   111     211     111    0
lease        2     31    11      21      21     1
debt         3     111   111     111     211    1
rising-lease 3     111   111     111     121    1
short-log    2     31    31      21      11     0
short-lease  2     21    11      21      21     1
'

rules='
# BUG_...              configuration promise
ACK_EARLY              short-log     durable
412_IS_MINE            short-log     durable
NO_CARRY               short-log     readable
NO_WINDOW              short-log     durable
SEND_AFTER_SEAL        short-log     honest
REFUSE_IN_FLIGHT       short-log     honest
REFUSE_AFTER_RETRY     short-log     honest
TOO_FEW_SEALS          short-log     durable
OWN_WINDOW             short-log     durable
SEAL_BELOW_FLOOR       long-log      durable
TRUST_LISTING          short-log     readable
SEALER_TRUSTS_404      short-log     durable
REPLAY_TRUSTS_404      short-log     durable
FORGET_EPOCHS          three-nodes   durable
NO_NONCE               debt          fresh
DELETE_SEALS           short-log     durable
DELETE_MANIFESTS       short-log     readable
DELETE_BEFORE_MANIFEST short-log     readable
FLOOR_UNARCHIVED       short-log     durable
RELEASE_UNDRAINED      short-log     durable
SERVE_AFTER_RELEASE    short-lease   fresh
NO_LEASE               short-lease   fresh
LEASE_FROM_REPLY       short-lease   fresh
LEASE_FROM_RETRY       short-lease   fresh
ANY_WIN_CONFIRMS       short-lease   fresh
SKIP_WAIT              short-lease   fresh
WAIT_FROM_CLAIM        short-lease   fresh
NO_MARGIN              short-lease   fresh
OWN_LEASE              short-lease   fresh
FORGET_DEBT            debt          fresh
CLEAR_DEBT_EARLY       debt          fresh
'

scenarios='
# scenarios.pml    configuration
ThreeWriters       three-nodes
TwoEpochsSealed    three-nodes
DebtInherited      debt
ReadDuringTakeover short-lease
LateProof          short-lease
Handover           short-lease
Refusal            short-log
LostReply          short-log
WinBeyondSeal      short-log
EmptySlot          short-log
ArchiveAndLog      short-log
SealOverSegment    short-log
'
