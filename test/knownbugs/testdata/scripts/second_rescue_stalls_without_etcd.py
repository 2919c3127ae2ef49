"""docs/promises.md, 44: a sound node takes the databases of those that are cut off from the store, with no etcd too."""
from lib_promise import *


def commits(c, name, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if not isinstance(c.session(1).ask(f"INSERT INTO {name}.t VALUES (1)"), Failure):
            return True
        time.sleep(0.5)
    return False


def test(c):
    c.up(3)
    names = [f"d{i}" for i in range(16)]  # so that node 2 is the successor of some
    c.move("mysql", 1)
    for name in names:
        c.session(1).must(f"CREATE DATABASE {name}", f"CREATE TABLE {name}.t (a INT)")
        c.move(name, 3)
    time.sleep(4)
    c.procs["etcd"].kill()
    time.sleep(4)
    c.faults(client_outages={"node3": "refuse"})
    if not all(commits(c, name, 60) for name in names):
        raise RuntimeError("the first rescue failed")
    rescued = [name for name in names if c.owner(name, [2])]
    if not rescued:
        return True, "node 2 rescued nothing"
    c.faults(client_outages={"node2": "refuse", "node3": "refuse"})
    if commits(c, rescued[0], 45):
        return True, "the last node took the database"
    return False, "nothing committed for 45 s"


run(test)
