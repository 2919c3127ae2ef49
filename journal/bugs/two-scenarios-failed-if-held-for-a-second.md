# Two scenarios of pipelining failed if they were held for a second

- **Found by** a review of the tests, which held each blocked statement longer.
- **Cause.** Both set `innodb_lock_wait_timeout = 1`, to prove that earlier statements do or do not wait, and left it so for a statement that is meant to block. After a second that rightly timed out.
- **Fix.** They restore the timeout before that statement.
- **Wrong guess.** That this would do. A transaction kept the timeout that it began with, where MySQL obeys a change at once. Now Varve does too.
- **Test.** The scenarios themselves, in `pipeline.txt`, with `blocks` holding for 1.5 s. "innodb_lock_wait_timeout is obeyed in the middle of a transaction", in `obeyed.txt`.
