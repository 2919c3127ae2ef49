# A tenant's procedure made root's dump run the tenant's SQL as root

A procedure had `/*!99999 ' */ # ' ;; GRANT ALL ON *.* TO evil ;;` in its body. The server skips both comments. The `mariadb` client reads the first
as SQL, so for it the second is inside a string, and `;;` ends the statement. Loading a dump of that database ran the `GRANT`.

The cause was that `SHOW CREATE` gave the stored text as it was, and trusted every client to split it as our lexer does. The same could be done with `/*M!`, a hint,
`--` before a control character, a plain comment on a trigger's first line, `1--/**/1`, a backslash in a name under `ANSI_QUOTES`, a zero byte,
and `;;` in an index hint that the parser was never shown.

The text is now written anew from its tokens whenever it is shown (`parse/shown.go`), so routines that are already stored are covered too. Ordinary comments are kept.
Removing the comments when the text is stored would have left those routines dangerous. A dump that was made before the fix is not made safe.

Our first fix missed `2*/* ... */3`, whose `*/` ends the comment that a dump puts around a trigger. That showed when we dumped and reloaded random bodies with the `mariadb` client and `--comments`.
Some 1,500 such bodies now load as they were. MySQL's own client was not tried.

Tests: `parse` TestShownCodeIsReadAlikeByClients, TestAVersionCommentDoesNotMakeACommentOfTwoMinuses and TestAnIndexHintCannotHideStatements.
