# The greeting said that autocommit was on when it was off

After `SET GLOBAL autocommit = 0`, PyMySQL with `autocommit=True` believed the greeting's status flag and sent no `SET`. Its `INSERT` returned OK,
and was rolled back when it disconnected.

**Cause.** The flag was a constant, since the greeting is sent before there is a session.

**Fix.** The flag comes from the global value. If that changes before the client has logged in, the session gets what the greeting announced.

**Test.** `TestTheGreetingTellsTheSessionsAutocommit`.
