"""A replica's transaction keeps its snapshot, whatever DDL another session runs."""
from lib_known import *

Store()
_, (owner, other) = cluster(2)
sql(owner.connect(), "create database d", "create table d.t (id int primary key)", "insert d.t values (1)")
c = replica_session(owner, other, "select * from t")
sql(c, "start transaction read only", "select * from t")
sql(owner.connect(), "create table d.unrelated (i int)")
got = attempt(c, "describe t")
end(int(got == 50001), "DESCRIBE gave %r" % (got,))
