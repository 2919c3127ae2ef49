"""A SELECT that needs the owner only after it has sent rows must still succeed."""
from lib_known import *

Store()
_, (owner, other) = cluster(2)
sql(owner.connect(), "create database d", "use d", "create table job (id int primary key, body text)", "insert job " + count_to(900) + "select i, repeat('x', 1000) from n",
    "create function alive (id int) returns int return is_used_lock(concat('job', id)) is not null")
got = attempt(replica_session(owner, other, "select id from job limit 1"), "select id, body, if(id = 900, alive(id), 0) from job")
end(int(got == 50001), "it gave %.20r" % (got,))
