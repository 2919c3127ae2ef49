"""A transaction that has only read a row, and asked for no lock, should not hold up that row's writers while it is replayed."""
from lib_known import *

store = Store()
node = Node("n1").ready()
sql(node.connect(), "create database d", "create table d.t (id int primary key, v int)", "insert into d.t values (1, 10)", "create table d.visits (id int primary key)")
reader, writer = node.connect(database="d"), node.connect(database="d")
sql(reader, "begin", "select v > 0 from t where id = 1", "select sleep(5) from t where id = 1")
sql(writer, "update t set v = v + 1 where id = 1")
replayed = in_background(lambda: [attempt(reader, "insert into visits values (1)"), attempt(reader, "commit")])
deadline = time.time() + 20
while not replayed and time.time() < deadline:
    began = time.time()
    attempt(writer, "update t set v = v + 1 where id = 1")
    if time.time() - began > 1:
        end(1, "the writer waited for over 1 s, for a row that the other transaction had only read")
    time.sleep(0.2)
end(0, "the writer never waited for long, and the reader got %r" % replayed)
