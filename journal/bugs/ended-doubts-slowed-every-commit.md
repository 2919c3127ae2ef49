# Ended doubts slowed every commit

A store whose `Date` headers flap can leave a [doubt](../../docs/history.md#times-in-doubt) for each flap in a database's manifest. With dates that were ahead for 30 s in each minute,
and a change of owner whenever the node stood down, that was one a minute. They stay for the retention period, long after the store is repaired.
With a fortnight's worth, 20,000, each commit took 430 ms of processor time.

- **Cause.** Before it acknowledged a commit, the owner searched the manifest's doubts for each of the manifest's doubts.
- **Fix.** It searches only for those that can be missing: its own clock's, and any that it inherited without an end. Such a commit now takes under 2 ms.
- **Test.** `TestEndedDoubtsDoNotSlowCommits` in `engine/db`.
- **Cost.** None.
- **Not changed.** The list has no cap. A doubt takes about 50 bytes, so that fortnight makes manifests of 1 MB until it expires. Dates that flapped every second or every five, with no
  change of owner, left no doubt at all. To cap the list, doubts would have to be dropped, which gives wrong restores, or joined, which refuses right ones.
