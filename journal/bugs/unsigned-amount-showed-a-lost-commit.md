# Taking an UNSIGNED amount showed a commit that was then lost

An independent tester ran `SET balance = balance - fee`, with an `UNSIGNED` fee. It succeeded on a deposit that a crash undid, where every committed state gives 1690.

An increment does not wait for earlier commits unless it might fail, and that was judged by the column's type. But the sum is unsigned, and fails below zero. Such a sum on a signed column no longer counts as an increment, so it also cannot be rebased at its commit.

It now waits and conflicts like any other assignment. Test: the cases of the table `owes` in `sql/session` TestAReplyWaitsAfterWhatCameBefore.
