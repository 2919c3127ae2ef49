# An increment of a half showed a commit that was not durable

`SET n = n + 0.5` on an integer reported one changed row at once, when a pending commit had set `n` to 4. On the durable value, -1, it changes nothing, since halves are rounded
away from zero. So the count revealed a commit that a crash could undo.

An increment that changes its row was assumed to change any other value too, and so did not wait. That fails when rounding does much of the work.

An increment now counts as reading its column if rounding moved the sum by over a quarter of the step. Other increments still do not wait, even if they are given as strings.
Two cases of `TestAReplyWaitsAfterWhatCameBefore` show it.

The first fix measured the rounding in doubles, which cannot see a half beside 2^60. It also missed that a sum in doubles, such as `n + 1e0` or `n + '1'`, leaves a large
DECIMAL as it was. Both now wait, and have a case in that test. The cost is that adding a small string or double to a DECIMAL with 16 or more digits before the point waits for
earlier commits to it. Adding an integer or a decimal does not.
