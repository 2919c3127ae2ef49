# The test of a neighbour's share of a narrow link failed now and then

`TestANarrowLinkIsSharedAndTheLogGoesFirst/suddenly` failed about one run in 300 to 1,000, because a neighbour got under 3 MB/s.

The test was at fault. The neighbour makes about 37 uploads in the measured ten seconds, and in 600 runs its rate formed one hump, with a mean of 3.75 MB/s,
a standard deviation of 0.23 and a minimum of 3.0. No run starved it: the limit lay in the tail of chance.

The test now makes three runs, with the same load and timing. Their mean must reach 3.1 MB/s, which is above the old limit, and each run must reach 2.5. Every other limit
still applies to each run. So a system whose true rate is under 3 MB/s fails more surely than before. It failed none of 600 times.

Measuring for longer would also have narrowed the spread, but would have diluted the ten seconds that are nearest to the link's change.

A review with planted unfairness found that three runs were stricter than one against a steady unfairness, but missed one that came only now and then. With the neighbour held
to 2.9 MB/s in a quarter of the runs, the old test failed 20 of 80 times and the new one 1 of 40. So the test now makes eight runs, and at most one of them may fall under the
old limit of 3 MB/s. It then failed 28 of 40 times. That costs two more seconds.
