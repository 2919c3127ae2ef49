# A node whose log was not being read served no database that it was given

Standard error was a full pipe. The log was written under one mutex, so opening a database blocked, and so did SIGTERM, while heartbeats went on.

A writer now waits 250 ms at most for its line, so a crash still loses none from a log that works. After that nobody waits until the log has caught
up. Up to 1 MiB is queued meanwhile, and the rest is dropped and counted.

Test: `TestALogThatIsNotReadHoldsNothingUp`.

At first a node exited with lines still queued, so a reader that was only a moment late lost the last of them. The node now waits for it for up to 2 s.
A crash still loses what is queued. Test: `TestALogThatHasFallenBehindGetsItsLastLinesBeforeAnExit`.
