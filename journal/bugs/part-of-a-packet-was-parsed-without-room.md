# Part of a packet was parsed before the node had room for it

A list of 16 MB took a node to 2 GiB as a packet's second statement, or as the first rows of an `INSERT`. The estimate covers only the first statement, but the second was parsed
for an error message, and abridging parsed two rows of any width before asking. Semicolons before a statement also hid it from the estimate.

Now a second statement is found by its first token, abridging asks for room, and the estimate sees the tokens that the parser will. The test is `TestNoPartOfAPacketIsParsedWithoutRoom`.

The node that an `INSERT` was forwarded to still abridged it without asking. It now asks too. The test is `TestTheFirstRowsOfAForwardedInsertWaitForRoom`.
