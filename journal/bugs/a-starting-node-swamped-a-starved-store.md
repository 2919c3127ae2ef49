# A starting node swamped a starved store

A killed node took [172 s to start](../promise-runs.md#a-node-that-could-not-start-on-a-starved-azurite) on a starved Azurite, while the others served. **Found by** the promise checker, and listed by a review.
With Azurite paused for 94% of the time, a running node made 60 commits in 170 s, and a restarted one did not start.

- **Cause.** A node tests its store with 37 creates at once. A store that serves fewer in 3.25 s made the rest time out. They were sent again, behind their own abandoned copies, so its queue only grew.
  And the whole test started over after 10, 20, 40 and 80 s.
- **Fix.** If the store is answering some creates, a retry of one of these gets 30 s. The test is cut short only once, and only if the store serves no create, to log why.
- **Test.** `server` TestAStartingNodeDoesNotSwampAStarvedStore.
- **Wrong guess.** That starting over was the whole cause, since those limits add up to 150 s. Without it, the node still did not start.
- **Cost.** An outage that begins during the test can delay the start by 30 s more.

With the fix that node started in 23 s. With Azurite paused for 97.5% of the time it still had not after 170 s, while a running node made 23 commits. That was not traced.
Each is one run on a busy machine, and the runs vary much: at 94%, a build that only had the first guess once started in 9 s.
