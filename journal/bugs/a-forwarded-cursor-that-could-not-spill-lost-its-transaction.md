# A forwarded cursor that could not spill lost its transaction

An independent tester found that a cursor which outgrew `--spill-size` got 1041 on the owner, but 50001 and a rollback through any other node.

A cursor's rows are kept on the client's node. That took any failure to pass rows on for a lost client, and closed the link, which holds the transaction.

For want of disk or memory, it now interrupts the statement on the owner, reads the rest of the reply, and gives its own error. Nothing else pays for that.

Test: `TestForwardedCursorThatCannotSpillFailsOnlyItsStatement`.
