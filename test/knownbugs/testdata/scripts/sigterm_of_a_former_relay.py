"""docs/promises.md: "A planned move or SIGTERM leaves nothing in doubt". Node 3 owns nothing and has no clients; it once relayed
between nodes 2 and 1, whose partition healed 15 s ago. With the argument `control` there is no partition."""
import glob, sys
from lib_promise import *
import lib_promise

cut = {"pid": None, "port": None}


def calls(pid, sock):
    pair = "0100007F:%04X 0100007F:%04X" % (sock.getpeername()[1], sock.getsockname()[1])
    inodes = {f"socket:[{l.split()[9]}]" for l in open("/proc/net/tcp") if pair in l}
    for fd in glob.glob(f"/proc/{pid}/fd/*"):
        try:
            if os.readlink(fd) in inodes:
                return True
        except OSError:
            pass


def accept(self):
    self.open = []
    while True:
        a, _ = self.listener.accept()
        try:
            if cut["port"] == self.port and calls(cut["pid"], a):
                raise OSError
            b = socket.create_connection(("127.0.0.1", self.target))
        except OSError:
            a.close()
            continue
        self.open.append(a)
        background(self.pump, a, b), background(self.pump, b, a)


lib_promise.Proxy.accept = accept


def test(c):
    c.up(3)
    time.sleep(2)
    c.session(1).must("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY)")
    c.move("d", 1), c.move("mysql", 1)
    if "control" not in sys.argv:
        cut.update(pid=c.procs["node2"].pid, port=c.peer_proxy[1].port)
        for a in list(c.peer_proxy[1].open):
            try:
                if calls(cut["pid"], a):
                    a.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
    time.sleep(8)
    sessions = [c.session(2, "d") for _ in range(10)]
    for s in sessions:
        s.must("INSERT INTO t VALUES ()")
    cut["port"] = None
    errors, done = [], []

    def work(s):
        while not done:
            if isinstance(r := s.ask("INSERT INTO t VALUES ()"), Failure):
                errors.append(r)
    workers = [background(work, s) for s in sessions]
    time.sleep(15)
    if errors or c.owner("d") != 1:
        raise RuntimeError(f"before SIGTERM: owner {c.owner('d')}, {errors[:1]}")
    c.procs["node3"].terminate()
    c.procs["node3"].wait()
    time.sleep(3)
    done.append(1)
    [w.wait(60) for w in workers]
    doubt = [e for e in errors if e.code == 50002]
    return not doubt, f"{len(doubt)} of 10 clients of node 2 got 50002 {doubt[:1]}"


run(test)
