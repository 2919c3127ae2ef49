# A CALL that had committed was told that it had changed nothing

An independent tester had a neighbour's query take the memory of a procedure that had already committed a debit. The `CALL` got 3170, "the statement changed nothing", in place of 50002.

The correction was made while the error was still a plain interruption. Only later was that replaced by its cause. It is now made in `runAnywhere`, beside the other corrections, once the error has its final form.
So it also covers an evicted reader of the past, a suspension, and an interruption on the client's node.

It costs nothing. Test: `sql/session` TestACallThatHasCommittedIsNotToldThatItChangedNothing.
