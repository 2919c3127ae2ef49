"""An owner that the store no longer lets write is never replaced, though two other nodes could serve.

The argument says what happens to that node's requests alone:
  denied   (the default) each gets 403 AccessDenied, as when its key has been revoked
  writes   each PUT goes unanswered, while reads and listings work
  all      each goes unanswered; this is the control, and passes"""
from lib_cluster import *

body = b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"
denied = b"HTTP/1.1 403 Forbidden\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s" % (len(body), body)
fault = (sys.argv + ["denied"])[1]
screen = {"denied": lambda sent: denied, "writes": lambda sent: b"" if sent.startswith(b"PUT ") else None, "all": lambda sent: b""}[fault]

store = Store()
etcd, (a, b, c) = cluster(3, store=store)
create(a, "shop", a)
move(a, "mysql", b)
times = keep_committing(b, "shop")
wait_for("a client commits", lambda: len(times) > 10)
a.store_proxy.screen = screen
time.sleep(1)
began = time.time()
took = within(60, lambda: times[-1] > began)
if took:
    end(0, "commits resumed %.0f s after the fault %r, on %s" % (took + 1, fault, owners(b)["shop"]))
state = {row[0]: row[1] for row in b.run("call varve.nodes()")}["n1"]
end(1, "no commit for 60 s of the fault %r; %s still owns the database, is listed as %r, and /readyz gives %d" % (fault, owners(b)["shop"], state, a.get("/readyz")[0]))
