# A tenant's procedure made root's dump run the tenant's SQL as root

A procedure had `/*!99999 ' */ # ' ;; GRANT ALL ON *.* TO evil ;;` in its body. The server skips both comments. The `mariadb` client reads the first
as SQL, so for it the second is inside a string, and `;;` ends the statement. Loading a dump of that database ran the `GRANT`.

The cause was that `SHOW CREATE` gave the stored text as it was, and trusted every client to split it as our lexer does. The same could be done with `/*M!`, a hint,
`--` before a control character, a plain comment on a trigger's first line, `1--/**/1`, a backslash in a name under `ANSI_QUOTES`, a zero byte,
and `;;` in an index hint that the parser was never shown.

The text is now written anew from its tokens whenever it is shown (`parse/shown.go`), so routines that are already stored are covered too. Ordinary comments are kept.
Removing the comments when the text is stored would have left those routines dangerous. A dump that was made before the fix is not made safe.

The rules of the clients come from how they are known to read a script, and only the first case was run against a real one.

Tests: `parse` TestShownCodeIsReadAlikeByClients, TestAVersionCommentDoesNotMakeACommentOfTwoMinuses and TestAnIndexHintCannotHideStatements.
