"""When the disk hangs, a statement that spills ignores KILL and keeps its row locks, and the node can neither stop nor start.

It covers --cache-dir with a FUSE file system that answers nothing, in a mount namespace of its own. That needs /dev/fuse, and root or user namespaces."""
from lib_cluster import *

own_namespace("--mount")
Store()
node = Node("n1").ready()
create(node, "shop")
node.run("use shop", "create table notes (id int primary key auto_increment, body varchar(2000))", "insert into notes (body) values ('')",
         *["insert into notes (body) select repeat(md5(rand()), 30) from notes"] * 13)
report = "select count(*) from (select distinct body from notes order by body) sorted"
client = node.connect("shop", timeout=200)
connection = sql(client, "select connection_id()")[0][0]
sql(client, report)  # it works while the disk does

hang_disk(DIR + "/n1")
in_background(lambda: sql(client, "begin", "update t set n = n + 1 where id = 1", report))
time.sleep(5)
node.run("kill %d" % connection)
wrong = []
outcome = attempt(lambda: node.run("set innodb_lock_wait_timeout = 20", "update shop.t set n = n + 1 where id = 1"))
if outcome != ():
    wrong.append("20 s after KILL its row was still locked (%s)" % outcome[:4])
node.process.terminate()
if not within(45, lambda: not node.alive()):
    wrong.append("45 s after SIGTERM the node had not stopped")
node.kill()
node.start()
if not within(20, lambda: node.get("/readyz")[0] == 200):
    wrong.append("20 s after a restart it was not serving")
end(int(bool(wrong)), "; ".join(wrong) or "a hung disk cost only the statement that spilled")
