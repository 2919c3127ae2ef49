"""A restore to T holds exactly the transactions committed at or before T, even if the owner's clock is a little wrong."""
import datetime
import os, sys
from lib_promise import *


def test(c):
    clock = c.dir + "/clock"
    c.up(1, "--clock-file", clock)
    s, found = c.session(1), []
    s.must("CREATE DATABASE shop", "USE shop", "CREATE TABLE t (id INT PRIMARY KEY)")
    utc = lambda: datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    for n, offset in enumerate(["0s", "-900ms", "900ms"]):
        with open(clock, "w") as f:
            f.write(offset + " 0")
        time.sleep(3)
        s.must(f"INSERT INTO t VALUES ({n}0)")
        time.sleep(0.25)
        moment = utc()
        time.sleep(0.25)
        s.must(f"INSERT INTO t VALUES ({n}1)")
        time.sleep(2)
        s.must(f"CALL varve.restore('shop', '{moment}', 'copy{n}')")
        rows = [r[0] % 10 for r in s.must(f"SELECT id FROM copy{n}.t WHERE id >= {n}0")]
        if 0 not in rows:
            found.append(f"with the clock out by {offset}, a commit that was acknowledged 250 ms before T is missing")
        if 1 in rows:
            found.append(f"with the clock out by {offset}, a statement that was sent 250 ms after T is included")
    return not found, "; ".join(found) or "every restore was exact"


run(test)
