"""A cursor that outgrows --spill-size gives 1041, through any node."""
from lib_known import *

Store()
etcd = Etcd()
owner, other = [Node(name, "--spill-size", "1MiB", etcd=etcd).ready() for name in ("n1", "n2")]
sql(owner.connect(), "create database d", "create table d.t (id int primary key, body text)", "insert d.t " + count_to(900) + "select i, repeat('x', 3000) from n")
move(owner, "d", owner)
c = other.connect(database="d")
sql(c, "begin", "insert t values (0, '')")
try:
    open_cursor(c, "select * from t")
except pymysql.Error as error:
    end(int(error.args[0] & 0xFFFF == 50001), str(error))
end(2, "the cursor was opened")
