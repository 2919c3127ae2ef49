"""A node keeps to --memory while many clients fetch a large row from their cursors, slowly."""
from lib_known import *

Store()
node = Node("n", memory="512MiB").ready()
sql(node.connect(), "create database d", "create table d.t (image longblob)", "insert d.t values (repeat(random_bytes(1000), 16000))")
clients = [node.connect() for _ in range(60)]
for c, statement in [(c, open_cursor(c, "select image from d.t")) for c in clients]:
    c._execute_command(pymysql.constants.COMMAND.COM_STMT_FETCH, statement + struct.pack("<I", 1))
    c._rfile.read(1)
end(int(node.resident_mib("VmHWM") > 768), "a node of 512 MiB used %d MiB" % node.resident_mib("VmHWM"))
