# A long lease was cut to a minute

- **Found by** an independent tester.
- **How it showed.** With `--lease 3m`, cached reads got 50004 after 62 s of an outage. No answer was wrong.
- **Cause.** Our own regression. A witness kept a minute of readings, and a lease may be an hour.
- **Fix.** It keeps an hour's, one for each second once they are a minute old. The tester's script then still read after 100 s.
- **Test.** `TestAWitnessTimesTheLongestLease`.
- **Cost.** Up to about 300 KB for each witness. A long lease can end a second early.
