# Wrong clocks

[The last section](#exact-or-refused) has today's rule for doubts. It replaced the holds on commits, and the special cases, that the sections from NTP's onwards describe.
Later pages add [how real stores date their replies](how-stores-date-replies.md), [peers as clocks](peers-as-clocks.md), and [the sounding of a quiet node](bugs/a-quiet-node-took-its-error-with-it.md).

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

## NTP as a third witness

With two clocks, some faults of the store's could not be told from faults of the machine's. Dates that were 30 s ahead from a node's start, or after an idle spell, were followed, and restores lacked commits.
Dates that leapt ahead stopped commits until somebody mended them. A self-hosted store with no NTP does both.

`adjtimex` says whether a time daemon keeps the machine's clock, and bounds its error. The kernel raises the bound by 0.5 ms a second, the daemon lowers it at each sample, and setting the clock by hand voids it. The node asks at each reply while the dates
differ from its own time, and otherwise [once a second at most](#hindsight). If the bound is under 1.25 s, the machine's time is upheld. That limit allows for systemd-timesyncd, whose samples can be 2,048 s apart.

**A frozen machine's kernel still claims to be synchronised.** So dates that are over 2 s ahead still hold up commits, until the bound has been seen to fall twice. One fall could come from a reply that the daemon received before the freeze.
After a real freeze, a sample makes the daemon step the clock, or report the offset in the bound, as chrony's source shows that it does. Once the dates are proved wrong, their lead is subtracted from each of them. The older logic then works
unchanged on the corrected dates, and so still notices a later freeze.

| option | |
|---|---|
| Trust the kernel at once | A frozen machine would date commits early, with no doubt recorded. It is the planted bug `trust-an-old-ntp-sample`. |
| Commit through a leap, under an open doubt | No outage. But after a real freeze every commit would be dated early until the next sample, and that period would be in doubt for good. |
| Wait for samples at the start too | Beside a store that is 3 s ahead, each start would take two samples: minutes as a rule, and up to 68 with timesyncd. |
| **Wait after a leap, and commit under a doubt at the start** | Chosen. Two samples withdraw the doubt. If the bound is lost first, or the lead changes, the doubt stays. |
| Trust NTP at any distance | A wrong time server could then expire all history. Beyond a minute the node still stands down. |
| Subtract a lag as well as a lead | A store that was behind, and was mended, would look like a freeze. [To ignore the lag was wrong too](#dates-that-lag-hid-a-freeze). |
| Ask a peer whether it saw the same leap | It would end the wait in a round trip, unless the peers were frozen together. It needs a new message, and was not built. |

**The price** is a new assumption. A time server that is wrong by under a minute now shifts commit times by that much, where the store's dates used to correct it. The alert on skew fires in either case. `--ask-ntp=false` gives the old rule.

**What went wrong.**

- I hoped that the package would shrink. It grew by about 190 lines, since a machine without NTP needs all of the old logic.
- I hoped that this would also spare [a doubt](bugs/a-restore-into-a-freeze-held-later-commits.md) when a database moves during a brief leap. It does not: the old owner has left before any sample.
- The first version asked the kernel only if a new reply disagreed with the machine. But an estimate's tolerance shrinks as it ages, so a clock that was admitted at the reply was overruled later, with no reply at all.
  The simulation `TestWrongDates` found that in one seed of a thousand, as a commit that was 67 ms out. Afterwards 807,054 commits in 5,000 seeds were all exact.
- The project's own systemd unit would have killed the node, since `@system-service` lacks `adjtimex`. The unit now allows the call, and under any other unit with a filter `--ask-ntp` is off by default.

No real time daemon or systemd was run. The tests' kernel is `clock.Sampled`. [Another page](what-a-node-cannot-know.md) says what is left without NTP.

## Dates that lag hid a freeze

A freeze was suspected only if the dates were over 2 s ahead of the *machine*. But NTP upholds a machine against dates that are 30 s behind it. After a freeze of 10 s they were still 20 s behind, so commits were dated early, no doubt was recorded, and leases were trusted.
The clock now remembers the range of the lag (`lag.go`), and measures leaps from there. The difficulty is that a store which is mended leaps ahead too.

| option | |
|---|---|
| Subtract the lag, as a lead is | Simplest. But to mend the store, or to leave its one slow server, would stop all commits for two samples. |
| Commit under a doubt after any leap that leaves the dates behind | After a real freeze, every commit until the next sample would be dated early. |
| **Wait, unless the dates now agree with the machine; then commit under a doubt** | Chosen. Only a freeze as long as the lag, to about a second, dates further commits early, and restores among those are refused. |

Two samples withdraw that doubt. It stays for good if NTP steps the clock, or reports it unsynchronised, meanwhile. Each sample also withdraws the part before the previous one, or a server that lags every few seconds would keep one doubt open for ever.
The same doubt is now raised when six dates in a row disagree and the node goes on by its own clock, which had let the last of six freezes pass.

### The simulation excused every refusal

`TestWrongDates` accepted any error about the time. It now works out, from the true error of each date and its round trip, whether the replies could look like a freeze (`sim/dates.go`), and fails any other refusal.
Its first version failed 17 of 3,000 seeds, for three reasons.

| what the node saw | verdict |
|---|---|
| Dates about 1.9 s ahead from the start. The first estimate was under 2 s, and a later one over. | A bug: commits stopped for two samples, though nothing had leapt. |
| A lead that shrank, as from 32 s to 17 s, before NTP had proved it. | The same bug. "From the start" had meant "in the first estimate". It now means "never above an earlier estimate". |
| Dates under a second ahead, on a slow reply. | The checker was wrong: such a reply fits a freeze of over 2 s. It had ignored round trips. |

The next version failed 2 of 20,000 seeds, after leaps of 0.8 and 1.3 s. In the one that was traced, many replies fitted the old dates too, so three never contradicted them in a row, and the estimate crept after them at 5%.
Meanwhile each reply that was well ahead of it held commits for about a round trip. The checker now counts only replies that can show the leap.

### A lead is a range

The checker still excused slow replies whose dates were ahead and had never changed. Without that excuse, seed 2083 failed in two runs of three.
The node subtracted the midpoint of the lead's range, and took any date beyond that for a leap. In the trace, the lead was at most 23.52 s, and was taken for 23.29 s.
A reply that took 2.8 s then seemed to be 0.11 to 4.02 s ahead, and held commits until a later request was answered.

| option | verdict |
|---|---|
| Subtract the top of the range | Every freeze would seem shorter, by up to a second. |
| Compare the reply with the present estimate | That is wide after an idle spell and a slow reply, and would hide a freeze. |
| Ignore a reply that fits the least upper bound so far | It fits a freeze too, and a commit would be acknowledged with no doubt on record. |
| **Let such a reply open a doubt, and hold no commit** | Chosen, under NTP only. The next reply withdraws the doubt. The bound rises once NTP has proved a greater lead. |

Only the last was built. The checker still takes first dates that are under a second ahead for a leap from zero.

Of 20,000 seeds, 14897 then failed, and the checker was wrong. It counted replies to abandoned requests that were sent after a pause, which the node never reads.
So it took a run of dates for established before the node could, and counted NTP's samples from too early. It now counts only the replies that the node's clock sees.
My first guess was the replies to deletes. Those bear no date in the simulation either, but without them the seed still failed 26 runs of 40.

## What is not covered

Three replies in a row may all come from the same wrong server, since connections are reused. They were once taken for the store's time.
[Another page](bugs/wrong-dates-outvoted-a-right-clock.md) says what happens now, and [a third](bugs/a-slightly-wrong-clock-shifted-restores.md) gives the errors that remain.

A `file://` store tells no time. `varve verify` makes a clock wrong inside the process, so libraries that read the time
themselves, such as TLS and etcd's client, do not see its faults.

## A slow reply undid the run that it bore out

Seed 4395 of `TestWrongDates` failed 20 times in 200: commits were held for one NTP sample too many. The dates had leapt by 39 s, and the reply that completed the run of new dates
had been sent before the leap was seen. Such a reply may be from before a freeze, so the run started again, though this reply had the new date. Now only one that fits the old dates restarts it.

## Hindsight

Two wrong answers came from throwing late evidence away. A node that had followed wrong dates saw them return to its own clock, and went on as if nothing had happened.
And NTP's step after a freeze of under 2 s was ignored. Neither fault can be told at the time. `hindsight.go` records a doubt afterwards.

| evidence | the doubt |
|---|---|
| Dates that were being followed leap over 2 s, back to a machine's clock that has not been set, or NTP upholds that clock. | From when they were first followed, until the clock has passed the last time that it gave. |
| NTP steps the clock forward by 0.25 to 3 s. | From before its last two samples. |
| The dates leap, and NTP then widens its bound, as chrony does when it slews. | The same. The bound alone would doubt every loss of a time server. |

| option | verdict |
|---|---|
| Keep a doubt open from the first sign | It refuses runs that are promised: an idle node's drift, or any small leap of the dates. |
| Hold commits until the clock has caught up with the last commit's time | It would have passed the old reproduction, which looked at one later commit. The minute of commits before it would have stayed 30 s late. |
| Narrow NTP's doubt by the dates | A quiet node's dates show no freeze of under a second. So the doubt is wide: two or three samples, each up to 34 minutes apart with timesyncd. |
| **Refuse nothing until the evidence comes** | Chosen. Right clocks pay one `adjtimex` a second, and only while replies come. |

**A doubt had meant "dated early".** A restore passed if it held no commit of the period, which is wrong if those were dated late. So a doubt can now be `late`, and then only a commit's own time passes.
0.2.0 refuses a manifest with an unknown field, so before `varve upgrade` such a doubt is stored without it, and its first seconds stay unguarded.

**A doubt belonged to a tenure, but the evidence belongs to the process.** A node that closed a database and opened it again took itself for a stranger. It ignored what it had learnt meanwhile, and could not withdraw its own doubt.
That is the usual course when the dates leap, since every node stands down and then takes its databases back. A `watch` now spans a process's consecutive epochs. It starts afresh once the clock's memory of doubts is full,
or a forgotten doubt would pass for a withdrawn one.

No real daemon was run. One that slews without widening the bound gives no evidence that is read here.

## Restores that come before the evidence

[A review](promise-runs.md#the-last-changes) and a later check found three more cases in which a restore was wrong, though the node had evidence or could get it. With right clocks, commits pay nothing for these fixes.

| case | fix |
|---|---|
| Slow replies hid a freeze. The store is quick again, but the route to the past is cached, so the first quick date came after the check. | Ask for the time first, unless a quick reply has come since the moment that is asked for. It costs one GET. |
| Under NTP, the dates leap by under 2 s, and the restore comes before the next sample. | 50001 for times since the last two samples, until two more. A commit's own time passes. |
| A node follows wrong dates, which then come back. It is quiet, so it never gets the three replies in a row that it would believe. | While the clock is corrected, a restore asks until the dates are settled, and so does a node whose commit's reply contradicts them. The earlier test had kept the node busy, and so had hidden this. |

A leap counts only if the date is over 100 ms ahead of the machine, and of every date that has counted before. A `Date` that is renewed once a second is never ahead, and nor is a slow reply's, so neither refuses anything.
Servers that differ by under a second count a few times at most. No real store's dates were tried.

Two known issues were left. These would have closed them, and none was built then.

| way | why not |
|---|---|
| Doubt every reply that fits a freeze of over 2 s | That is any reply dated a second or more after its request. A slow store would refuse all restores, and a takeover during a slow spell would leave it in doubt for good. |
| Have every restore wait for two samples | `AS OF` a minute ago would wait for two minutes with a sample every 64 s, and for up to 68 with timesyncd. |
| Store the small leap's doubt, for a successor | Each leap would hold up the commits of every database for a manifest, and a move would make the refusal last for good. |

## Exact or refused

Each rule above decided one fault, and [seven cases fell between them](bugs/a-restore-was-wrong-though-the-clocks-had-differed.md). Two questions had been mixed: which time to tell, and whether it is sure.
The first keeps its old answer, less the holds. The second now has one rule, in `clock/doubt.go`:

> When a witness contradicts the clock, its time is in doubt, from the last moment at which so large an error was ruled out.

| question | answer |
|---|---|
| Who is a witness? | Each reply's date, the machine's time of day, and the clock itself when it changes its time. A machine that is set against both its monotonic clock and the dates is outvoted, unless NTP set it. |
| What is refused? | A moment that is within the witnesses' spread of a commit in doubt. So a quiet database beside a skewed clock can still be restored to most times. |
| What withdraws a doubt? | Dates that come back faster than a time daemon can slew, or two NTP samples with no step or lapse. The clock must have kept to its time. |
| What of slow replies? | A request that is dated over a second after it was sent contradicts nothing, and so holds up no commit. But the manifest that archives such commits has a doubt, until a prompt reply. |
| What if the owner dies first? | Its segments are still there, and the successor doubts those whose `Last-Modified` is over a second after their dates. It comes with the GET, so a stale listing cannot hide it. |
| What of a backup, or a dump? | A round with new commits checks the clock as a restore does. A dump names no time of day, so only an error beyond the 4 s that it outwaits stops it. An independent tester found both missing. |
| What if the database has moved? | The former owner leaves a note in the store. A message between nodes would not reach a closed database, a branch, or a lone node's successor. |

One wait is left. After an idle spell, dates that are over 2 s away hold commits for 20 s at most, because commit times that have followed them cannot come back.

### What it costs

- With right clocks, a commit sends and waits for nothing more.
- A restore or a new `AS OF` lists the notes: one request, and one for each ancestor. A backup does so every ten minutes.
- If no replies since its moment have bounded the error to 250 ms, it first asks for the time until they do, for a second at most. That is usual on a quiet node, and for the last second on a busy one.
- Without NTP, a clock that stays over 100 ms from the store's, or a `Date` that lags, leaves a busy database restorable only to its commits' own times. The error gives the two nearest.
- Before `varve upgrade` there are no notes, and a stored doubt has no bound.

### What is left

| limit | what would lift it |
|---|---|
| A quiet node hears too few dates to see an error of under a second, and then ends or hands over. | Asking until the dates tick before each acknowledgement, which would add up to a second to a quiet node's commits. |
| A process that ends while the store is slow leaves a needless doubt. | Nothing but a wrong answer after a freeze, which leaves the same objects. |
| So does a crash before a late segment is archived, or a copy of a crashed node's segments. | A prompt segment now [brings the archive forward](bugs/a-crash-leaves-a-past-outage-in-doubt.md). Ignoring stamps from before an adoption could hide a freeze. |
| A leap of over a minute stops commits, and after a shorter freeze they are dated early. | A third clock. With two, the node can only choose between these. |
| A `file://` store raises no doubt when the clock is set. | Doubting both sides of the step. Without NTP nothing would ever end that doubt. |

A node answers for its last 4,096 epochs. No real time daemon, and no real store's dates, were tried.

### Wrong guesses

- The first bound took in all that a witness allowed. The long simulation then refused three days around each commit, because a clock that was already following the dates had jumped by ten retention periods.
- A restore to the near future closed the log with a commit at that very microsecond, and so passed as a commit's own time.
- The bound was the greater of the errors on the two sides. A freeze of 60 s takes dates from 30 s behind to 30 s ahead, so it is their sum.
