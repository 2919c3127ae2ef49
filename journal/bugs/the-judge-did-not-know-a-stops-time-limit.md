# The judge did not know a stop's time limit

- **Found by** `varve verify --duration 90s --seed 8823103`.
- **How it showed.** Statements got 1317 from a stopping node, which broke "documented errors". The seed brought it back at the first try.
- **Cause.** The owner got SIGTERM just after its link had been held to 500 KB a second, on which commits took up to 40 s. An index build was still running a minute later, and was interrupted at 142.8 s, 60.2 s after the link was narrowed.
  That is what the manual promises. The judge lacked the case, so any run with a random seed could fail.
- **Fix.** The record has the time of the signal. The judge accepts that one message, only from a minute after it until the node has ended.
- **Test.** Four stories in `TestStories`: on time, a second early, too late, and with another message. The seed then passed once.
- **Cost.** None. Varve is unchanged.
