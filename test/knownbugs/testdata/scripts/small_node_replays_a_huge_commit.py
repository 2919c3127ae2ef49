"""A node stays within --memory while it replays a commit of many small rows that a larger node made."""
from lib_history import *

ENV["GOMAXPROCS"] = "4"
store = Store("20ms")
node = Node("--memory", "4GiB")
sql = node.session()
for query in ("CREATE DATABASE shop", "USE shop", "CREATE TABLE t (id INT PRIMARY KEY, s TEXT)",
              "CREATE TABLE k (i INT)", "INSERT INTO k VALUES " + ",".join("(%d)" % i for i in range(1200))):
    sql(query)
store.faults(latency="1s")  # so that the node dies before its checkpoint is done
sql("INSERT INTO t SELECT a.i * 1200 + b.i, REPEAT('x', 60) FROM k a, k b")
node.kill()
store.faults(latency="20ms")

node.flags += ["--memory", "256MiB"]
node.start()
answer = node.session().attempt("SELECT MAX(id) FROM shop.t")
peak, deadline = 0, time.time() + 20  # for its checkpoint
while peak <= 256 and time.time() < deadline:
    sizes = {line.split()[0]: int(line.split()[1]) >> 10 for line in open("/proc/%d/status" % node.process.pid) if line.endswith("kB\n")}
    peak = sizes["VmHWM:"] - sizes["RssFile:"]  # the kernel can drop the program's own file
    time.sleep(0.1)
finish(int(peak > 256), "the node of 256 MiB took %d MiB, and answered %.40r" % (peak, answer))
