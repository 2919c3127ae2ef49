# Wrong clocks

**The problem.** Commits were stamped by the owner's clock, and commit times never go back. An owner whose clock ran 50 s
ahead for 10 s therefore spoiled the times of every commit for the next 50 s. A restore to 35 s after the fault lacked
22,208 acknowledged commits, and said nothing. With the clock 40 s back, a restore had 2,512 later ones. Over a minute
out, the node refused commits, but kept its databases, stayed ready and logged nothing.

`varve verify` had run under such faults and passed, because it judged restores by the times that the nodes gave.

## Options

- **Lower the limit from a minute to 2 s.** Every small fault of NTP would become a failover, and a fault of the store's
  clock an outage. Not built.
- **Always stamp by the store's time.** A Date header is good to a second and a round trip, so restores would never be
  exact again. It is now the planted bug `stamp-by-the-store`.
- **Have the nodes vote.** It needs a new protocol, and does nothing for a node that serves alone. Not built.
- **Use the machine's time while the store's bears it out, and otherwise the store's.** Chosen. Each reply bounds the
  store's time. The bounds are intersected, widened by 5% of the time that passes, and carried on the monotonic clock.

## The budget of two seconds

One reply gives an interval a second and a round trip wide. A busy node soon narrows that to about a round trip. The
machine's time is accepted up to a second outside the interval, because a server may renew its Date header only once
a second, and for less when the interval is wide or old. An estimate that is 10 s old is renewed before a commit.
Polling instead would have spared that commit a round trip, but an idle node is meant to send nothing.

In 1,500 seeds of the simulation, with clocks that jump by up to five hours and drift by 4.5%, the distance from a
commit's time to the span of its operation was:

| clocks | under 0.5 s | under 1 s | under 1.5 s | under 2 s | more |
|---|---|---|---|---|---|
| wrong | 100,781 | 11,613 | 1,305 | 33 | 0 |

With right clocks, all of 46,753 commits were within their operations.

## When the store is the one that is wrong

Following the store blindly would have been a step back. A store whose clock jumped by a year would have expired all
history, and stamped commits that no later one could precede. So a large difference is put down to the machine only if
the two clocks were once close, and the store's has kept step with the monotonic clock since. Otherwise the node
stands down. A frozen virtual machine looks just like a store that jumped, and standing down is right for it too.

## One reply is never enough

A store has many servers, and one may have a wrong clock. At first only a reply that *contradicted* the estimate had to be
confirmed. But the bounds widen by 5% of idle time, so after ten idle minutes a date that was 30 s out contradicted nothing.
It was adopted, and commits were stamped 30 s out until three others had outvoted it. The very first reply was trusted too.

| option | |
|---|---|
| Stop widening the bounds | A clock that really drifted would then look like a store that jumped, and after twenty idle minutes the node would stand down. |
| Poll the store | An idle node is meant to send nothing. |
| Always ask three times after a pause | Every first commit after 10 s would wait for two more round trips, to guard against a rare fault. |
| **Ask what the reply would change** | Chosen. |

A reply that bears out the machine's time has a second witness, and is taken at once, so right clocks pay nothing. One that would make the node
abandon the machine's time, or shift a corrected time by over a second, is set aside until three in a row agree. If drift cannot
explain them, they must also span a second. A commit waits for up to six replies meanwhile. A test tries 2,000 wrong dates of up to an hour,
after up to two idle days: none moves a right clock at all.

## Wrong guesses

- A node that gave up on a slow store's dates went on for 30 s without asking. That also applied when the replies were
  quick but contradicted the estimate, so a node took 35 s to notice that the store's clock had been mended. Now it takes about two.
- We expected to have to sign requests with the corrected time, as Amazon refuses those that are 15 minutes out. The SDK
  does that already, after one refusal. A test now holds it to that.

## What is not covered

Three replies in a row may all come from the same wrong server, since connections are reused. They were once taken for the store's time.
[Another page](bugs/wrong-dates-outvoted-a-right-clock.md) says what happens now, and [a third](bugs/a-slightly-wrong-clock-shifted-restores.md) gives the errors that remain.

A `file://` store tells no time. `varve verify` makes a clock wrong inside the process, so libraries that read the time
themselves, such as TLS and etcd's client, do not see its faults.
