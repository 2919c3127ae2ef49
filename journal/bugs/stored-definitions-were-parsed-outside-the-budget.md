# Stored definitions were parsed outside the memory budget

Sixty sessions read a view of 600 KB, and the node reached 3.5 GiB. A tree too large for the node's cache was parsed by each session, and none asked for room.

Now `parser.stored` asks first, and the statement pays once for each tree that the cache does not keep. Parsing a database's triggers waits for room too, but the parsed list is then
shared and not counted. Tokens are now counted in texts from 8 KiB, not 64 KiB, since the guess for shorter ones is four times too low for a dense list. That costs them one more pass of the lexer.
The test is `TestStoredDefinitionsAreCountedWhileTheyAreUsed`.
