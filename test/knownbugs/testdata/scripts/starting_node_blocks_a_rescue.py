"""docs/promises.md, 44: a drained node takes the databases of an owner that cannot write, even while a third node starts."""
from lib_promise import *


def test(c):
    c.up(3)
    names = [f"d{i}" for i in range(12)]  # so that node 1 is the successor of some, as its name makes it of the system database
    admin = c.session(3)
    admin.must("CALL varve.drain('node3')")
    for name in names:
        admin.must(f"CREATE DATABASE {name}", f"CREATE TABLE {name}.t (a INT)")
    for name in names + ["mysql"]:
        c.move(name, 2)
    c.kill(1)
    time.sleep(5)
    c.cut_store(2, "no-writes")
    served, deadline = set(), time.monotonic() + 45

    def write(name, session):
        while time.monotonic() < deadline and isinstance(session.ask(f"INSERT INTO {name}.t VALUES (1)"), Failure):
            time.sleep(0.5)
        if time.monotonic() < deadline:
            served.add(name)

    writers = [threading.Thread(target=write, args=(name, c.session(3)), daemon=True) for name in names]
    for writer in writers:
        writer.start()
    time.sleep(3)
    c.start(1)
    for writer in writers:
        writer.join(max(0, deadline - time.monotonic()))
    return len(served) == len(names), f"{len(served)} of {len(names)} databases committed within 45 s"


run(test)
