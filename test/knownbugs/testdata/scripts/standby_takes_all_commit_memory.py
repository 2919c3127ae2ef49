"""A standby's copy of another node's log takes all the memory for commits, and the node's own databases stop.

One node has --memory 4GiB and the other 256MiB. A busy database on the first gets 20 MB of rows. There is no fault."""
from lib_cluster import *

Store()
etcd = Etcd()
large, small = Node("n1", etcd=etcd, memory="4GiB"), Node("n2", etcd=etcd)
large.ready(), small.ready()
create(large, "busy", large)
create(large, "quiet", small)
large.run("create table busy.notes (id int primary key auto_increment, body varchar(4000))")
times = keep_committing(small, "quiet")
followed = []


def read():
    with large.connect("busy") as c:
        while not followed:
            sql(c, "select n from t where id = 1")


for _ in range(3):
    in_background(read)
within(30, lambda: [row[3] for row in large.run("call varve.owners()") if row[0] == "busy"] == ["n2"])
followed.append(True)
began = time.time()
with large.connect("busy") as c:
    for _ in range(100):
        sql(c, "insert into notes (body) values " + ", ".join(["(repeat('x', 2000))"] * 100))
time.sleep(35)
gap = longest_gap(times, began)
end(int(gap > 20), "the quiet database on the standby's node committed nothing for %.0f s" % gap)
