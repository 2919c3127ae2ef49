"""docs/promises.md, 43: the store is all that a node needs."""
from lib_promise import *


def test(c):
    c.up(1)
    c.session(1).must("CREATE DATABASE d")
    for name in "node1", "etcd":
        c.procs[name].terminate()
        c.procs[name].wait()
    c.start(1)
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        if c.answers(1, "/readyz"):
            return True, "the node started while etcd was down"
        time.sleep(0.2)
    c.spawn("etcd", "etcd", "--listen", f"127.0.0.1:{c.etcd}", "--dir", c.dir + "/empty-etcd")
    c.ready(1)
    c.session(1, "d").must("SHOW TABLES")
    return False, "the node served nobody for 10 s, until an empty etcd was started"


run(test)
