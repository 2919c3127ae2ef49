# A dump of several databases lacked an acknowledged commit

- **Found by** a review.
- **How it showed.** With one node's clock 0.9 s ahead, a row that it had acknowledged was not in a dump that began afterwards.
- **Cause.** The later databases are read as of the time of the first one's snapshot, which is by another clock.
- **Fix.** A dump tool's snapshot waits for twice the clocks' greatest error. A lone node waits only until it has been up for so long.
- **Test.** `TestADumpHasWhatANodeWithALaterClockHasAcknowledged`.
- **Cost.** In a cluster each dump with `--single-transaction` takes 4 s longer, since the tool names its databases only later.
- **Not chosen.** To read the others as of a later time needs no wait, but is no longer one moment.
