# The test of who is turned away from a hot row failed now and then

`TestWhoIsTurnedAway/a_locking_read` failed about one run in a hundred, though hundreds of other transactions were shed in each failing run.

The test was at fault. It sent each of its ten probes at the instant at which the last one left the row's queue, which is just when the queue has room. Now and then all ten got in.

Each probe now waits 7 ms first. The number of probes, the load and the assertions are as they were, and the five cases that must never be shed now meet a full queue more often.
It failed 3 of 400 runs before, and none of 2,100 after.
