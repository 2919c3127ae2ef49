# `rename --replace` could shorten the retention

An independent tester restored a database, raised the original's retention, and put the copy in its place. The short retention was back, though the manual says that a longer one is kept.

The heir kept any retention of its own, and a copy inherits its source's as its own. The longer of the two now always wins. Whoever wants a shorter one sets it after the replacement.

Test: `tenant/lifecycle` TestAReplacementInheritsTheRetention.
