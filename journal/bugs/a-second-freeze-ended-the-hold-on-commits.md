# A second freeze ended the hold on commits

A machine was frozen again while it held commits after a first freeze, and the store was then silent for 3 s. The next reply ended the hold.
For about a second the node dated commits early by both freezes, and acknowledged them with no doubt stored.

- **Cause.** The hold ended after six replies in 3 s or more. The replies after the second freeze began a new run, too late to be accepted by then.
- **Fix.** The hold counts only the replies that contradict the run before them, and only such a reply can end it. A freeze adds one, and a silence none.
  So the count no longer [starts again after a silence](a-silent-store-wore-out-a-doubt.md), which had let wild dates from a store that often stalled hold commits for many minutes.
- **Cost.** If no date is right and they fall on a few wrong times, the hold lasts up to about twice as long: in a simulation, 4.2 s instead of 3.2 s, and 23 s instead of 11.5 s with replies that take 2 s.
- **Test.** `TestASecondFreezeLeavesEarlyCommitsInDoubt`.

Six freezes within one hold still end it. The node sees just what it would of a store whose dates are wild, and that must not stop commits: see `TestDatesThatFlapStopNeitherCommitsNorReads`.
