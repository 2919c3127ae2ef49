"""Long readers lose their snapshots, with 50001, on a store that is sound.

A hundred READ ONLY transactions are left open while a writer replaces some memtables. Then each reads again.
All must get the sum of their own snapshot. Every timeout has its default.
"""
import os, sys, threading, time

from lib_engine import Node, Store, run

READERS, ROWS = 100, 8000
node = Node(Store(), "a", "--memory", "1GiB")
writer = node.connect()
run(writer, "CREATE DATABASE d")
run(writer, "USE d")
run(writer, "CREATE TABLE t (id INT PRIMARY KEY, v INT, pad VARBINARY(1000))")
for first in range(0, ROWS, 2000):
    run(writer, "INSERT INTO t VALUES " + ",".join(f"({i},0,x'{os.urandom(600).hex()}')" for i in range(first, first + 2000)))

updates = 0


def update():
    global updates
    run(writer, "UPDATE t SET v = v + 1, pad = REVERSE(pad)")
    updates += 1


def begin():
    reader = node.connect("d")
    run(reader, "START TRANSACTION READ ONLY")
    run(reader, "SELECT v FROM t WHERE id = 1")
    return reader, updates * ROWS


readers = []
for _ in range(4):
    update()
    readers += [begin() for _ in range(READERS // 4)]
# Younger readers hold later memtables, so the node takes back those of the first.
younger = []
for _ in range(24):
    update()
    younger.append(begin())

outcomes = []


def read(reader, want):
    try:
        got = run(reader, "SELECT SUM(v) FROM t")[0][0]
        outcomes.append(None if got == want else f"a sum of {got}, not {want}")
    except Exception as e:
        outcomes.append(f"error {e.args[0] & 0xFFFF}: {e.args[1]}")


began = time.time()
threads = [threading.Thread(target=read, args=r, daemon=True) for r in readers]
for t in threads:
    t.start()
for t in threads:
    t.join(max(0, began + 90 - time.time()))
failed = [o for o in outcomes if o]
if failed:
    print(f"{len(failed)} of {READERS} long readers lost their snapshots after {time.time() - began:.0f} s; the first got {failed[0]}")
    sys.exit(1)
print(f"no long reader failed; {len(outcomes)} of {READERS} had finished after {time.time() - began:.0f} s")
