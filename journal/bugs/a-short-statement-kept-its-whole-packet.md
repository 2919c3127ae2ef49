# A short statement kept the whole packet that it came in

98 clients each prepared `SELECT n` behind 15 MiB of blanks, and left. The node stayed at 1.5 GiB. A statement's text and names were slices of its packet,
and the plan cache and the replay log counted only their lengths. So did variables and lock names that `TRIM` had cut from a long string.

A statement that is under half of its text is now parsed from a copy, and the rest of a packet of several statements is copied each time that it has halved.
Variables and lock names are always copied. The cost is that such a statement is split into tokens twice. The test is `TestIdleConnectionsKeepNothingUncounted`.
