#!/usr/bin/env python3
"""Estimates what each proof of a win in quick-log.md costs, in time and in requests. It takes half a minute.

Requests take independent times. Nothing here was measured on a real store, and no CPU time is counted.
"""
import math
import random

SEGMENTS = 200_000
PACE = 100  # segments a second, under load
PUT, GET = 0.00113e-3, 0.00003e-3  # dollars, at S3 Express One Zone
MONTH = 30 * 86400
DEAD = math.inf


def steady():
    """Returns a request's time in ms: log-normal, with a median of 5 and a p99 of 10."""
    return random.lognormvariate(math.log(5), math.log(2) / 2.326)


def stalling():
    """Is steady, but for one request in 200, which takes 50 to 200 ms."""
    return random.uniform(50, 200) if random.random() < 0.005 else steady()


# A proof takes the sorted times of a segment's creates. It returns the time of the win, and how many reads it sent.


def always_read(creates, request):
    proofs = [t + request() for t in creates]
    won = sorted(proofs)[1]
    return won, sum(t < won for t in creates)


def read(creates, request):
    """Reads the marker after each of the first two replies, and takes the third reply if that comes sooner."""
    return min(creates[2], max(creates[0] + request(), creates[1] + request())), 2


def bench(creates, request):
    return (creates[1], 0) if creates[2] == DEAD else read(creates, request)


def second_reply(creates, request):
    return creates[1], 0


def third_reply(creates, request):
    return creates[2], 0


PROOFS = [("READ", 3, read), ("ALWAYS_READ", 3, always_read), ("BENCH", 3, bench),
          ("LEASED, GUARDED", 3, second_reply), ("FOURTH", 4, third_reply)]


def segments(stores, proof, request, dead):
    return [proof(sorted(request() for _ in range(stores - dead)) + [DEAD] * dead, request) for _ in range(SEGMENTS)]


def under_load(wins):
    """Returns commits' waits. Each waits for the next segment to be sent, and then for that or any later one to win."""
    gap, soonest, waits = 1000 / PACE, math.inf, []
    for win in wins:
        soonest = min(win, soonest + gap)
        waits.append(random.uniform(0, gap) + soonest)
    return waits


def p50_p99(times):
    times = sorted(times)
    return f"{times[len(times) // 2]:.1f} / {times[len(times) * 99 // 100]:.1f}"


random.seed(1)
print("| proof | dead stores | one segment | in a row, a second | under load | under load, with stalls | reads a segment | $ a month |")
print("|---|---|---|---|---|---|---|---|")
for name, stores, proof in PROOFS:
    for dead in 0, 1:
        wins, reads = zip(*segments(stores, proof, steady, dead))
        stalled, _ = zip(*segments(stores, proof, stalling, dead))
        mean_reads = sum(reads) / SEGMENTS
        dollars = PACE * MONTH * ((stores - dead) * PUT + mean_reads * GET)
        print(f"| {name} | {dead} | {p50_p99(wins)} | {1000 * SEGMENTS / sum(wins):.0f} | {p50_p99(under_load(wins))} "
              f"| {p50_p99(under_load(stalled))} | {mean_reads:.1f} | {dollars:,.0f} |")
