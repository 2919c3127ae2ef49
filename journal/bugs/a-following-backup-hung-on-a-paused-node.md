# A following backup hung on a paused node

An independent tester paused a node during a round. Another took the database over, but `varve backup --follow` waited in silence for ever.

A round can take days, so its call has no time limit, and a paused process's machine keeps its connections alive. Every command now pings its node during a call, and gives up after two pings go unanswered, in about 30 s. A backup then turns to another node. A refused connection does not count, since a node that is stopping still finishes its calls.

Test: `test` TestACommandGivesUpOnANodeThatIsPausedDuringItsCall.
