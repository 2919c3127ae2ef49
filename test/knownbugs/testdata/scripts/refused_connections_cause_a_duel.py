"""Two nodes whose connections to each other are closed and then refused take the databases from each other without end.

Both reach etcd and the store throughout, and one of them owns everything, so it needs nothing from the other."""
from lib_cluster import *

Store("50ms")
etcd, (a, b) = cluster(2, peer_proxy=True)
create(a, "shop", a)
move(a, "mysql", a)
times = [keep_committing(node, "shop") for node in (a, b)]
wait_for("both nodes' clients commit", lambda: all(len(t) > 10 for t in times))
began = time.time()
a.peer_proxy.stop()
b.peer_proxy.stop()
time.sleep(40)
takeovers = sum(node.log().count("taking a database over") for node in (a, b))
gap = longest_gap(times[0] + times[1], began)
end(int(takeovers > 20 or gap > 25), "in 40 s there were %d takeovers, and no client of either node committed for %.0f s" % (takeovers, gap))
