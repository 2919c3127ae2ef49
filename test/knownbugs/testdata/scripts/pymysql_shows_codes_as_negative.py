"""PyMySQL should show Varve's own error codes as docs/errors.md gives them."""
from lib_known import *

store = Store()
client = Node("n1").ready().connect()
sql(client, "create database d", "create table d.t (id int primary key)", "set varve_store_timeout = 1")
store.faults(outage="refuse")
try:
    sql(client, "insert into d.t values (1)")
except pymysql.Error as error:
    end(1 if error.args[0] < 0 else 0, "a commit in an outage gave the code %d" % error.args[0])
end(2, "a commit succeeded in an outage")
