# An increment of a half showed a commit that was not durable

`SET n = n + 0.5` on an integer reported one changed row at once, when a pending commit had set `n` to 4. On the durable value, -1, it changes nothing, since halves are rounded
away from zero. So the count revealed a commit that a crash could undo.

An increment that changes its row was assumed to change any other value too, and so did not wait. That fails when rounding does much of the work.

An increment now counts as reading its column if rounding moved the sum by over a quarter of the step. Other increments still do not wait, even if they are given as strings.
Two cases of `TestAReplyWaitsAfterWhatCameBefore` show it.
