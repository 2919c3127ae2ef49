"""docs/long-jobs.md: a transaction that is open on the table is replayed, or gets 1213."""
from lib_known import *

Store()
node = Node("n").ready()
c, idle = node.connect(), node.connect()
sql(c, "create database d", "use d", "create table t (id int primary key, n int)", "insert t " + count_to(100) + "select a.i * 100 + b.i, 0 from n a, n b")
sql(idle, "begin", "update d.t set n = 5 where id = 101")
altered = in_background(lambda: attempt(c, "alter table t modify n decimal(12, 2)"))
time.sleep(15)
waited = not altered
attempt(idle, "rollback")
wait_for("the ALTER TABLE ends", lambda: altered)
end(int(waited), "the ALTER TABLE ended %s the idle transaction" % ("only after" if waited else "before"))
