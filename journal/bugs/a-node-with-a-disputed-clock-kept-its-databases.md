# A node that could not tell the time tried only once to give its databases up

If every other node was draining or restarting at that moment, it kept them, and refused each commit until its clock was mended. It now tries again
for as long as the clock is disputed and it holds any.

Test: `TestANodeThatHasStoodDownGivesItsDatabasesUpOnceAnotherCanTakeThem`.
