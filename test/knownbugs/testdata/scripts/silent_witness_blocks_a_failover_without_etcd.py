"""docs/promises.md, 44: failover needs no etcd."""
from lib_promise import *


def test(c):
    c.up(3)
    c.session(1).must("CREATE DATABASE d", "CREATE TABLE d.t (a INT)")
    c.move("mysql", 1)
    c.move("d", 3)
    c.procs["etcd"].kill()
    c.pause(2)
    c.pause(3)
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline:
        if not isinstance(c.session(1).ask("INSERT INTO d.t VALUES (1)"), Failure):
            return True, "the last node took the database"
        time.sleep(0.5)
    c.spawn("etcd", "etcd", "--listen", f"127.0.0.1:{c.etcd}", "--dir", c.dir + "/empty-etcd")
    for _ in range(3):
        if not isinstance(c.session(1).ask("INSERT INTO d.t VALUES (1)"), Failure):
            return False, "nothing committed for 45 s, until an empty etcd was started"
    raise RuntimeError("nothing committed even with etcd")


run(test)
