"""A node keeps to --memory while many idle sessions each have a small temporary table."""
from lib_known import *

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
Store()
node = Node("n").ready()
sql(node.connect(), "create database d", "create table d.t (id int primary key, s varchar(1000))", "insert d.t " + count_to(400) + "select i, repeat(md5(i), 30) from n")
pool = []
while len(pool) < 1500 and node.resident_mib() <= 384:
    pool.append(node.connect(database="d"))
    for statement in ["create temporary table x like t"] + ["insert x select * from t where id %% 4 = %d" % i for i in range(4)]:
        attempt(pool[-1], statement)
end(int(len(pool) < 1500), "with %d sessions, a node of 256 MiB uses %d MiB" % (len(pool), node.resident_mib()))
