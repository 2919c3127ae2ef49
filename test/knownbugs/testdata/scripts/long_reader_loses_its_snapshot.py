"""A long reader that began with a plain BEGIN, or with autocommit off, is cut off with "snapshot expired".

It only reads. A writer changes the table, and sessions of another database hold younger snapshots.
"""
import os, sys

from lib_engine import Node, Store, run

ROWS = 8000
node = Node(Store(), "a", "--memory", "1GiB")


def database(name):
    c = node.connect()
    run(c, f"CREATE DATABASE {name}")
    run(c, f"USE {name}")
    run(c, "CREATE TABLE t (id INT PRIMARY KEY, v INT, pad VARBINARY(1000))")
    for first in range(0, ROWS, 2000):
        run(c, "INSERT INTO t VALUES " + ",".join(f"({i},0,x'{os.urandom(600).hex()}')" for i in range(first, first + 2000)))
    return c


shop, neighbour = database("shop"), database("neighbour")
readers = {how: node.connect("shop") for how in ["BEGIN", "SET autocommit = 0", "START TRANSACTION READ ONLY"]}
for how, reader in readers.items():
    run(reader, how)
    run(reader, "SELECT v FROM t WHERE id = 1")
for _ in range(4):
    run(shop, "UPDATE t SET v = v + 1, pad = REVERSE(pad)")

younger = []
for _ in range(24):
    run(neighbour, "UPDATE t SET v = v + 1, pad = REVERSE(pad)")
    younger.append(node.connect("neighbour"))
    run(younger[-1], "START TRANSACTION READ ONLY")
    run(younger[-1], "SELECT v FROM t WHERE id = 1")

failed = []
for how, reader in readers.items():
    try:
        got = run(reader, "SELECT SUM(v) FROM t")[0][0]
        if got != 0:
            failed.append(f"after {how}, a sum of {got}")
    except Exception as e:
        failed.append(f"after {how}, error {e.args[0] & 0xFFFF}: {e.args[1]}")
print("" + ("; ".join(failed) or "every reader kept its snapshot"))
sys.exit(1 if failed else 0)
