# What check.sh does with the model of a transaction on a frozen owner.

configurations='
# name   TICKS MAX_AGE
one-user 5     2
'

rules='
# BUG_...              configuration promise
SEND_UNASKED           one-user      honoured
QUESTION_BEFORE_APPEND one-user      honoured
WARRANT_OF_COMMIT      one-user      honoured
COMPARE_WITH_OLD_COPY  one-user      honoured
SEND_LATER_RECORD      one-user      ordered
ANY_REPLY_UNASKED      one-user      secret
'

scenarios='
# varve.pml     configuration
SentByClock     one-user
SentByVersion   one-user
FalseOKWithheld one-user
'
