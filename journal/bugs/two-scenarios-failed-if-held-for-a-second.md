# Two scenarios of pipelining failed if they were held for a second

- **Found by** a review of the tests, which held each blocked statement longer.
- **Cause.** Both set `innodb_lock_wait_timeout = 1`, to prove that earlier statements do or do not wait, and left it so for a statement that is meant to block. After a second that rightly timed out.
- **Fix.** They restore the timeout before that statement. Varve is unchanged.
- **Test.** The scenarios themselves, in `pipeline.txt`, with `blocks` holding for 1.5 s.
