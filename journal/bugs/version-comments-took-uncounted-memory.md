# Version comments took memory that nothing counted

150 MB of `/*!*/` took a node to 2.5 GiB. The lexer recorded both ends of every such comment, though only a stored definition needs them.
Now it records none, and such a definition is lexed once more to unwrap it. The test is `TestNoPartOfAPacketIsParsedWithoutRoom`.
