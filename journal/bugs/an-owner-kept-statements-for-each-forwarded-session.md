# An owner kept up to 250 MB of statements for each forwarded session, uncounted

Eight forwarded sessions each sent 256 different statements of 16 KB, and the owner stayed at 1.5 GiB. Each link had a cache of its own, which was bounded
by the number and the length of its statements. A tree is some sixty times its text.

Forwarded statements now go through the node's one cache, which counts trees, and wait for working memory before they are parsed, as a client's do.
The test is `TestForwardedSessionsKeepNoStatementsOfTheirOwn`.
