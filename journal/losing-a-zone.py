"""losing-a-zone.py LOG ZONE@UNIX_SECONDS...: what each loss of a zone cost, from the log of losing-a-zone.go.

A node's name must begin with its zone. Each loss is watched for 40 s.
"""
import sys
from statistics import median

lines = [line.split() for line in open(sys.argv[1])]


def records(kind, start, first, last):
    timed = ((int(r[1]) / 1000 - start, r[2:]) for r in lines if r[0] == kind)
    return [(t, r) for t, r in timed if first <= t < last]


for fault in sys.argv[2:]:
    zone, start = fault.split("@")
    start = float(start)
    owners = [o.split(",") for o in records("owners", start, -60, -1)[-1][1]]
    hit = {db: standby for db, owner, standby in owners if owner.startswith(zone)}
    print(fault, "with mysql" * (hit.pop("mysql", None) is not None), len(hit), "tenants,", sum(map(bool, hit.values())), "with standbys")
    gaps = {db: 0 for db, _, _ in owners}
    for _, (db, ms) in records("gap", start, -3, 40):
        gaps[db] = max(gaps[db], int(ms) / 1000)
    pauses = [gaps.pop(db) for db in hit] or [0]
    print(f"  pause: median {median(pauses):.1f}, worst {max(pauses):.1f}; other tenants' worst {max(gaps.values()):.1f}")
    before = median(int(r[3]) for _, r in records("second", start, -16, -1))
    after = [(t, list(map(int, r))) for t, r in records("second", start, 0, 40)]
    late = max((t for t, r in after if r[3] > max(400, 1.5 * before)), default=0)
    end = [r for t, r in after if t >= 30]
    print(f"  p99 before {before:.0f} ms, last high at {late:.0f} s; given up {sum(r[1] for _, r in after)};",
          "at 30-40 s: done/s, p50, p99", [round(median(r[i] for r in end)) for i in (0, 2, 3)])
    print("  p99 by second:", *(r[3] for _, r in after))
audits = [r for r in lines if r[0] == "audit"]
print("audited", len(audits), "tenants: acknowledged, lost, unbalanced", [sum(abs(int(r[i])) for r in audits) for i in (2, 3, 4)])
