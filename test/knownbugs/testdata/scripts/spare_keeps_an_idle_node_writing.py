"""docs/promises.md: "An idle database costs no requests"."""
from lib_promise import *


def test(c):
    c.spawn("store", "simstore", "--listen", f"127.0.0.1:{c.store}", "--dir", c.dir + "/store")
    for n in 1, 2:
        c.http[n] = free_port()
        c.spawn(f"node{n}", "serve", "--store", "s3://b/v", "--memory", "512MiB", "--cache-size", "64MiB", "--cache-dir", f"{c.dir}/node{n}",
                "--listen", f"127.0.0.1:{free_port()}", "--http", f"127.0.0.1:{c.http[n]}")
        c.ready(1)
    while not c.answers(2, "/healthz"):
        assert c.procs["node2"].poll() is None, "the spare ended"
        time.sleep(0.2)
    puts = lambda: json.load(urllib.request.urlopen(f"http://127.0.0.1:{c.store}/_simstore/stats"))["puts"]
    time.sleep(5)
    before = puts()
    time.sleep(8)
    sent = puts() - before
    return sent == 0, f"an idle node and its spare sent {sent} PUTs in 8 s"


run(test)
