"""A node that serves alone waits up to a minute after a restart, to avoid a duel with its own dead self.

For a moment the store refuses one database's log, so ten statements each begin a takeover that fails. The store is mended, and the node restarted."""
from lib_cluster import *

store = Store()
node = Node("n1", "--shared-log=false", store=store).ready()
create(node, "shop")
log = b"PUT /b/v/%s/log/" % {row[0]: row[1] for row in node.run("call varve.owners()")}["shop"].encode()
node.kill()
body = b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"
denied = b"HTTP/1.1 403 Forbidden\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s" % (len(body), body)
node.store_proxy.screen = lambda sent: denied if sent.startswith(log) else None
node.start()
node.ready()
for _ in range(0 if "control" in sys.argv else 10):
    attempt(lambda: commits(node, "shop", timeout=2))

node.kill()
node.store_proxy.screen = None
node.start()
node.ready()
took = within(80, lambda: commits(node, "shop", timeout=40))
end(int(not took or took > 20), "with a sound store and no other node, the first commit after the restart came after %.0f s" % (took or 80))
