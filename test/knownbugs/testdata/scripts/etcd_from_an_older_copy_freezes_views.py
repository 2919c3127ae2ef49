"""When etcd comes back within the lease from an older copy of its data, the nodes' view of the cluster freezes.

They go on believing that they follow etcd. A later drain then leaves databases that no node will open, with etcd up and sound.
With the argument "slowly" etcd stays down for 5 s, which is the control, and passes."""
from lib_cluster import *

Store()
etcd, nodes = cluster(3, "--idle-after", "3s")
a, b, c = nodes
names = ["d%d" % i for i in range(6)]
for name in names:
    create(a, name, a)
etcd.process.send_signal(signal.SIGSTOP)
shutil.copytree(DIR + "/etcd", DIR + "/copy")
etcd.process.send_signal(signal.SIGCONT)
for i in range(30):
    move(a, names[i % 6], [b, c][i // 6 % 2])
etcd.kill()
os.rename(DIR + "/etcd", DIR + "/lost")
os.rename(DIR + "/copy", DIR + "/etcd")
if "slowly" in sys.argv:
    time.sleep(5)
etcd.start()
time.sleep(25)  # for the nodes to notice, and for the databases to close
a.run("call varve.drain('n2')")
results = [in_background(lambda name=name: commits(a, name, timeout=50)) for name in names]
within(55, lambda: all(results))
failed = [r for r in results if r != [True]]
seen = {row[0]: row[1] for row in a.run("call varve.nodes()")}.get("n2")
end(int(bool(failed) or seen != "draining"), "n1 lists the drained node as %r, and %d of %d databases gave no commit %s" % (seen, len(failed), len(names), failed[:1]))
