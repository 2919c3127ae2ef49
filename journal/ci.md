# CI in lanes

This page is in the order of events. The present design is under [From 44 minutes toward 20](#from-44-minutes-toward-20).

`.ci/run` took 54 minutes on 32 cores, and stopped at the first failure. It ran 22 targets one after another. Half of them run a cluster for a fixed time on
under two cores, so the machine was mostly idle. The aim was 20 minutes, with no seed, duration or limit cut, and with `promisecheck` and `seasons` added.

## What each step costs

Seconds. Nobody recorded the steps of the 54 minutes, so "before" is from single runs on 8 cores of a busy machine, for the steps that were timed.
Runs A and B began with an empty build cache, on 32 cores that other builds and tests kept busy too (load averages of 30 to 150). So they are upper bounds.

| step | before | A | B | CPU in B |
|---|---|---|---|---|
| `prepare` | in each step | 125 | 116 | 1,477 |
| `verify` | 295 | 282 | 308 | 392 |
| `verify-provisional` | | 257 | 256 | 351 |
| `verify-pipelined` | | 127 | 132 | 140 |
| `drills` | 126 | 137 | 126 | 58 |
| `promisecheck` | not run | 288 | 285 | 454 |
| `upgrade` | | 522 | 476 | 416 |
| `clients` | | 20 | 21 | 52 |
| `conformance` | | 2 | 2 | 2 |
| `known-bugs` | | 322 | 356 | 173 |
| `faults` | 195 | 207 | 216 | 126 |
| `slow` | 175 | 152 | 162 | 139 |
| `test`, `long` | 470 | 216 | 154, 98 | 494, 172 |
| `race-leases`, `race-others` | | 709 | 359, 616 | 1,158, 2,111 |
| `planted-tests`, `planted-drills` | | 380, 177 | 434, 195 | 2,767, 285 |
| `seasons` | not run | failed at 646 | 1,028 | 2,321 |
| `sim` | | 277 | 630 | 2,072 |
| `model` | 179 | 275 | 332 | 615 |
| `fuzz` | | 228 | 344 | 840 |
| `surveys` | not run | not run | 447 | 825 |
| `corpus` | | 66 | 131 | 554 |
| `plans` | | 71 | 57 | 67 |
| `enginetest` | 26 | 5 | 6 | 27 |
| `lint` | | 48 | 27 | 135 |
| `release` | | 100 | 99 | 420 |
| all | 3,240, on 32 cores | 1,308 | 1,572 | 18,643 |

Neither run was green. The last section has what they found.

**The limit.** B's work is 583 s on 32 full cores. But 20 cores are kept for tests with real leases, which leave most of them idle. The steps that only compute need 10,600 s of the other 12,
which is 885 s. With `prepare`, that makes 17 minutes on an idle machine, which has not been measured. In B the quiet lanes ended after 16 to 21 minutes, so more cores for computing would gain little.

## The schedules

- **A:** three quiet lanes of 4 cores, 6 cores for `race` and `test`, and three lanes that share 14. `upgrade` was far longer than guessed, and its lane ended four minutes after the others.
- **B** balanced the three small lanes, which all ended by 1,056 s, and gave `race` 8 cores. That left 12 for computing, just as `surveys` and the rest of `seasons` joined it. Other programs took about a third of those.
  Worse, one lane had eight steps, and ran its last five alone from 1,249 s, on four cores of the twelve.
- **Now** those five start early, in a fourth lane. The steps that can fill every core, `sim` and `surveys`, come last.

## Choices

- **Lanes in bash, not `make -j`.** Make counts jobs, and cannot give one a set of cores. The table of lanes is eight lines.
- **Cores, not priorities.** The tests of the cluster [have starved before](bugs/tests-of-the-cluster-starved-each-other.md). Letting the simulations take the quiet lanes' idle cycles might save some minutes, at the risk of a false failure. It was not tried.
  Under `-race`, the three packages with clusters run one at a time. By itself that costs about four minutes of their lane, on two more cores. A passed without it, so it is only slack.
- **One set of flags.** `make test` alone had no DWARF, and `make build` alone had no cgo. Each difference recompiled nearly every dependency, which is 286 s of CPU for the program.
- **A planted bug is built once for each package.** This gains little: 148 bugs have 167 catchers. Its own gain was not measured. The estimate for `planted` had been 70 minutes of CPU, and it takes 47 to 51.
- **A cache for the run.** A run leaves 8.5 GB in Go's cache, which keeps it for five days. A cache of its own makes every run cold, which `prepare`'s two minutes include.
- **`make test` on two cores**, with the dependencies compiled, took 548 s and 850 s of CPU. Moving eight tests to `make long` made that 449 s and 654 s.
- **Fuzz targets still run only on their fixed inputs.** A random search would fail changes that have nothing to do with what it finds.
- **Fewer than 32 cores** run the lanes in turn. Two cores would need over three hours, by the sums above. Name the steps that a change needs.

## What the first runs found

- `seasons` found [an error that hid its cause](bugs/a-view-hid-that-its-writer-was-replaced.md).
- `promisecheck` met the known issue of a loss that was reported twice. In B it found that half a transaction could commit under `autocommit = 0`, if its first statement had timed out.
- With only loopback, Chromium's own pages log a slow network, which the test of the status page took for its own.
- Nodes built with `-race` reported no race. No failure in either run was from starvation.

## A seed that failed once

Seed 4271 of `TestWrongDates` passed in one whole run and failed in the next, on the same commit. We had taken the simulation for deterministic.
Its time is, but goroutines that are ready at the same instant still race. A `Close` whose context had already ended cancelled the database's context
in a new goroutine, which sometimes ran before the log refused appends. A merge that was cut short then saw a sound log, and logged an error. No answer was wrong.

Forcing that order by hand failed the seed 5 times in 5, with the same message, and 0 in 5 after the fix. A check of the context in the retry loop would have mended one of
three places that ask the log whether the database has stopped. Instead the context now ends only after the log has stopped, on every path.

## Tests that proved less than they seemed to

- **Known bugs** took any failure for the bug, even `create tabel`. Each case now quotes what its final assertion reports. An error of a special type would have meant rewriting the assertions of every package's helpers.
- **`blocks`** in the SQL scenarios means no answer in 100 ms. Of 40 such lines, 23 wait in a lock's queue, and now prove that. The others sleep, or wait for a named lock or for a leader's commit, and no counter shows those.
  Holding each for a second more [failed two scenarios](bugs/two-scenarios-failed-if-held-for-a-second.md).
- **Many clears** were allowed 20 s, in which a planted quadratic search passed. They now may cost 10 times their control; they cost 1.5 to 2.3 times, and the planted search 75. The first limit, 50, let it through once.
- **The stopping node** still stages its case with a sleep of 1 s. The plan was to wait until a probe with a short store timeout was refused, but the probe never got that error.

A third cold run, in the present order and on a machine that was as busy, took 1,448 s. `promisecheck` found an interrupted `CALL` that left half its writes, and `seasons` [a log that left the index early](bugs/a-jumping-clock-forgot-a-shared-log.md).
So the two steps that were added found four real bugs in three runs. Neither is deterministic: the second bug showed in about one run of its seed in a hundred.

The fourth, at `8c4d80b6`, was the first to pass. It took 1,152 s, from an empty cache, with other tests still running beside it.

Two scenarios of `pipeline.txt` failed when a pause of a second followed each `blocks` line, which looked like a bug in pipelining. Both set `innodb_lock_wait_timeout = 1`, and got the
documented 1205 and 50001. With a timeout of 3 s and the same pauses, every scenario passes.

## Two failures at a load of over 200

Both came under `-race`, on 32 cores that much other work was sharing. Both causes have been fixed, and neither test has been changed.

- **`TestClusterRestoresBranchesAndReadsThePast`.** A starved node was silent for under a second, and a move to it failed at once, with 1105. A move [now waits](bugs/a-move-failed-at-once-if-its-target-was-briefly-silent.md).
- **`TestAnAccountThatKeepsEndingNodesIsHeldOff`.** A restart and two commands took longer than the 30 s suspension that they were to show. It [now outlasts a restart](bugs/a-suspension-ended-before-its-node-was-back.md).

At a load of 170, and a lower priority than the other work, `TestNothingCommitsOnceReadOnlyHasReturned` failed once under `-race`. A node logged nothing for 5 s, and its call to the system database's owner was then found cut, which gave the documented 50002. It was not traced further, and the test is unchanged.

## Four failures of 045f3aaf, on an idle machine

- **The linter** walked through a folder that `release` was deleting. `bin` is now outside the module.
- **A test of migration** raced its first crash with the migration, under `-race`. Their order is now fixed.
- **`promisecheck`** [lacked a documented case](bugs/the-judge-took-a-rollbacks-report-for-a-timeout.md), in which a `ROLLBACK` repeats the error of a prepare.
- **`TestSlowACommittedDropUserObeysTheStoreTimeout`** got 50004 after 4.001 s, and CI then refused a commit for it. We feared a false "not committed". A stack showed that the statement failed in its first read of the accounts, before it had written anything, so the error was true.
  The test began its outage at the first segment of over 100 bytes, and that had been some other write. It now waits for the segment that holds the drop. It also took "disconnected" for a wrong answer to a dropped account, which is the documented one.
  Before, 14 of 24 processes failed side by side. After, none of 24 did, in three runs each.

## One failure of 97913d3a

Every step passed but `race-others`, in which a `CALL` made 154 allocations against a limit of 152. One was new: a fix had made a variable of `BEGIN` escape, and that is mended.
But 85356c08 already gave 152 or 153 under the detector, so it had passed by luck. We blamed the detector's dropping of pooled objects, and looked at 20,000 runs in place of 200. That failed 36 times in 40.
Allocations are now counted only without the detector, by `make test`, against the same limits.

## From 44 minutes toward 20

By 0.4.0 a run took 44 minutes, and nobody had kept its steps' times. So the steps were sampled on four cores of a machine with a load average of 40 to 90.
**No whole run of the design below had been timed when this was written.** A whole run now leaves its times in `~/.cache/varve-ci/summary`.

| step | sample | seconds of CPU for the whole step |
|---|---|---|
| `sim` | 100 of 5,000 seeds | about 4,300 |
| `seasons` | 4 of 300 seeds, 40 of 2,000 jobs, 8 of 200 backups | about 3,400 |
| compiling the planted bugs | 4 bugs, at 13 to 60 s each | about 8,000 |
| `model` | all | 1,050 |
| `clients` | all, in 329 s | 846 |
| `race-cluster` | all, in 328 s | 731 |
| `slow` | all, in about 330 s | |
| `race-test` | stopped unfinished after 1,030 s; CI gives it twice the cores | |

With the other computing steps that makes over 20,000 s for twelve cores, which is most of the 44 minutes.

### What each change gains

- **Planted bugs are compiled together.** We had guessed that linking was the cost. It takes 0.5 to 2 s, and the rest is compiling every package above the patched one.
  290 of 295 bugs change only the bodies of functions, so each became a copy of its function behind a switch. All 313 catches by tests and searches then took 2,130 s of CPU, builds included,
  against an estimated 9,500. That run had `GOGC=400`, which by itself saved 15 to 20% of a bug's build.
  - A block inside the function would have been simpler than a copy. But there `:=` shadows a named result, which changes what a deferred function sees.
  - A closure cannot repeat a signature such as `(page page.ID)`, since the parameter hides the package.
  - The price is that one patch which does not compile fails all the bugs. That happened within the hour, and the message named the patch.
- **`GOGC=400` for the simulations** took the samples from 86 s of CPU to 69 (`sim`), from 30 to 17 (`seasons`), and from 20 to 16 (jobs). Each is one run.
  With 32 workers the largest process held 2.3 GiB. The profiles are otherwise flat: no function has 3%. One process for each core would save the scheduler's locking,
  but the seeds would no longer meet true parallelism, so it was not tried.
- **Computing in idle time.** The steps that run in real time use one to three of their four cores. The simulations now run on all 32 cores in the class `SCHED_IDLE`, from which the kernel
  takes a core at once. This reverses "Cores, not priorities" above only in part: no two real-time steps share a core. `clients`, `conformance` and `race-cluster` passed on four cores with the models running in that class beside them.
- **A queue in place of fixed lanes.** Fixed lanes were balanced once, and drifted as tests were added. The real-time steps are now the limit. They hold an estimated 35,000 core-seconds,
  which is 18 minutes on 32 cores, and `prepare` comes before them.
- **The build cache** keeps only dependencies. The project's own packages are keyed by their folder, and `-trimpath`, which would change that, was not tried.
  Trimming by age alone was wrong: it deleted the dependencies first, since a run uses them first.
- **The record of what has passed** saves the models' 1,050 s whenever they are unchanged. It saves a planted bug only if no package below its test has changed, so a change to the engine still tries nearly all.

### What was not done

- **The cluster's tests still run in real time.** A bubble of `testing/synctest` stands still while any goroutine waits for a socket, or for a mutex whose holder sleeps. So these need a seam first:
  the listeners in `server` (which assume `*net.TCPConn`), the raw sockets of `wire` and `quota`, the dialers of `rpc`, `takeover` and `directory`, the pipe of `quota.Runtime`, and etcd itself.
  `rpctest.Wire` would also have to stop cutting with a mutex.
- **`soak` and `make faults` stay.** No other rig holds the engine at 20,000 commits a second while it watches memory and disk, and the cases of `make faults` have not been shown to be among `verify`'s.

### The first whole run of this schedule

It ran on `0d6f646e`, and took 31 minutes, so **the aim of 20 is missed**. Other tests shared the machine for its first ten minutes and its last seven. Six of its steps failed, in five ways, and the tests of no single change had shown any of them.

| step | failure | outcome |
|---|---|---|
| `fuzz` | The full sweep found that 2.5 beside a date was read as 2000-00-02. | Fixed. |
| `conformance` | `varve doctor` refused versitygw, whose dates lag by a steady part of a second. | Fixed: its dates are read as up to a second old. |
| `promisecheck` | Idle nodes did not fall silent in 90 s. The cache's purge read the manifests of about 250 dropped databases in turn. | Fixed: it reads them side by side. A seed that had failed was then silent within 30 s. |
| `verify`, `verify-provisional` | A restore found no commit within the retention. | The checker's reference [had become slow](bugs/a-slow-reference-outlasted-retention.md). The checker is mended, and the slowness of a lone node is a known issue. |
| `promises-azure` | A restarted node's probe of the saturated emulator timed out for 70 s. | **Not fixed.** It [has happened before](promise-runs.md#a-node-that-could-not-start-on-a-starved-azurite). The simulations now fill the idle time of its cores, which may make it likelier. |
