"""After a node is drained while etcd is down, no node will open the closed databases that hash to it.

With the argument "control" etcd stays up, and it passes. Refusing the drain passes too."""
from lib_cluster import *

Store()
etcd, nodes = cluster(3, "--idle-after", "2s")
names = ["d%d" % i for i in range(6)]
homes = {}
for name in names:
    create(nodes[0], name)
    homes[name] = owners(nodes[0])[name]
wait_for("the databases are closed", lambda: not any(owners(nodes[0])[name] for name in names))
drained = max(nodes, key=lambda node: list(homes.values()).count(node.name))
if "control" not in sys.argv:
    etcd.kill()
    time.sleep(5)
outcome = attempt(lambda: drained.run("call varve.drain('%s')" % drained.name))
results = [in_background(lambda name=name, node=node: commits(node, name, timeout=50)) for name in names for node in nodes]
within(55, lambda: all(results))
failed = [r for r in results if r != [True]]
end(int(bool(failed)), "the drain gave %s, and then %d of %d statements failed %s" % (outcome, len(failed), len(results), failed[:1]))
