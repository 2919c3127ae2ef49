"""varve import must not wait for ever to log in again. Its node is killed, and the port then takes connections but
greets nobody, as it does when the node has come back as a spare."""
from lib_known import *

store = Store()
node = Node("n1").ready()
root = node.connect()
sql(root, "create database d", "create table d.t (id int primary key)", "lock tables d.t write")
with open(DIR + "/rows.csv", "w") as rows:
    rows.write("id\n1\n")
importing = spawn("import", "import", "d", DIR + "/rows.csv", "--table", "t", "--server", "127.0.0.1:%d" % node.port)
watcher = node.connect()
wait_for("the import waits for its table", lambda: any("`t`" in str(row) for row in sql(watcher, "show full processlist")))
node.process.kill()
node.process.wait()
spare = socket.create_server(("127.0.0.1", node.port))
spare.settimeout(30)
connection, _ = spare.accept()
connection.settimeout(45)
try:
    connection.recv(1)
except TimeoutError:
    end(1, "after 45 s it was still waiting for a greeting")
end(0, "it gave that connection up")
