# A silence of the store wore out the doubt about a freeze

A thawed machine got a burst of replies, and then none for some seconds. The next reply bore out the freeze, and yet it ended the hold on commits.
For about a second the node dated commits early again, and acknowledged them with no doubt stored.

- **Cause.** The hold ends after six replies in 3 s or more, which is ample for a run of them to be accepted. But the run starts again after
  [a late reply](one-wrong-server-held-up-commits.md) or a gap of 10 s, and the count did not.
- **Fix.** While commits are held, the count starts again with such a run. It has since become [a count of different dates](a-second-freeze-ended-the-hold-on-commits.md), which a silence leaves alone.
- **Cost.** Dates that are ahead and agree with nothing can hold commits for 3 s more after each such break.
- **Tests.** `TestASilentStoreDoesNotWearOutADoubt` and `TestALateReplyAndASilenceLeaveEarlyCommitsInDoubt`.
