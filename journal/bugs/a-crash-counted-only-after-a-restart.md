# A crash counted against its statement only after a restart

A client that retried a fatal statement ended every node, unless two of them started again in time with the same `--cache-dir`. With no cache directory it was never stopped.

- **Cause.** Go's crash report went to a file, which only the node's next run read.
- **Fix.** The report goes to a child process, which tells the node's witnesses over the usual authenticated connection. The socket between the two buffers almost nothing, so the dying node
  blocks in the middle of its report until the witnesses have answered. The news is therefore ahead of the retry, and out before a container ends. The file is gone.
- **Also fixed.** When the kernel refused memory, the report named whichever statement had asked last. Now only an allocation of 64 MiB or more names its statement.
  The flag `--crash-on`, and the code behind it, are left out of a release.
- **Cost.** Each node of a cluster has a second process, with 12 MiB of its own. A crash in a statement takes up to 1 s longer if one witness is silent, and 3 s if all are. A node whose reporter alone has been paused cannot finish crashing, and is replaced as a paused node is.
- **A late witness.** `TestAnAccountThatKeepsEndingNodesIsHeldOff` failed once on a busy machine. The limit of 3 s did two jobs: it let the node die, and it made the reporter give up. A witness that stalled for 2 s also hung up, and was not called again.
  Either lost the evidence for good. The limit now only lets the node die. The reporter goes on for a minute, and says how long ago the crash was, so that a retry still counts as later. In a container it ends with its node.
  `TestAWitnessThatAnswersLateStillHearsOfACrash` stages this. The failed run's logs were lost, so this is a cause that fits, and not a proven one. That test also needs a node to restart within the first suspension, of 30 s.
- **Rejected.** A longer limit would delay every failover from a crash whose witnesses are silent. A `recover` sees neither a stack overflow nor the runtime's other fatal errors.
- **Tests.** `TestOnlyItsOwnCrashCountsAgainstAStatement`, `TestSlowAStatementThatCrashesANodeIsRefusedByTheNext` and `TestASmallAllocationThatFailsCountsAgainstNobody`.
