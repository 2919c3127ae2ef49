"""If the owner of the system database takes no new connections from its peers, every database of the cluster stops.

Its old connections go on working, as behind a stateful firewall. The tenants are on the other two nodes, and so are their clients."""
from lib_cluster import *

Store()
etcd = Etcd()
a = Node("n1", etcd=etcd, peer_proxy=True)
b, c = Node("n2", etcd=etcd), Node("n3", etcd=etcd)
for node in a, b, c:
    node.ready()
create(a, "one", b)
create(a, "two", c)
move(a, "mysql", a)
times = [keep_committing(b, "one"), keep_committing(c, "two")]
wait_for("the clients commit", lambda: all(len(t) > 10 for t in times))
began = time.time()
a.peer_proxy.ignores_new = True
time.sleep(70)
gap = min(longest_gap(t, began) for t in times)
end(int(gap > 20), "the tenants of the two sound nodes committed nothing for %.0f s of 70; /readyz gives %s there" % (gap, [n.get("/readyz")[0] for n in (b, c)]))
