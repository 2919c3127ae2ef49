"""A node whose standard error is not being read keeps every database that it is given, serves none of them, and ignores SIGTERM.

That is what a log on a hung disk does, or a container runtime whose log collector has stalled."""
from lib_cluster import *

Store()
etcd, (a, b) = cluster(2)
unread, log = os.pipe()
c = Node("n3", etcd=etcd, log=log).ready()
create(a, "shop", a)
move(a, "mysql", a)
times = keep_committing(a, "shop")
wait_for("a client commits", lambda: len(times) > 10)
filler = os.open("/proc/self/fd/%d" % log, os.O_WRONLY | os.O_NONBLOCK)
try:
    while True:
        os.write(filler, b"\n")
except BlockingIOError:
    pass

began = time.time()
in_background(lambda: a.run("call varve.move('shop', 'n3')"))  # a failover or a first use would do as well
time.sleep(45)
wrong = []
if (gap := longest_gap(times, began)) > 30:
    wrong.append("the database committed nothing for %.0f s, while its node's /healthz and /readyz gave %s" % (gap, [c.get(p)[0] for p in ("/healthz", "/readyz")]))
c.process.terminate()
if not within(40, lambda: not c.alive()):
    wrong.append("40 s after SIGTERM the node had not stopped")
end(int(bool(wrong)), "; ".join(wrong) or "a stalled log held nothing up")
