"""After a short outage of the store, load shedding stops a hot row that had kept up, and keeps it stopped.

varve bench offers a steady rate that a node with one core meets twice over. The store is then out for 8 s. The rate never changes.
With the argument "queue" the node has --queue-hot-rows, which is the control, and passes."""
import re
from lib_cluster import *

RATE = 600
store = Store("50ms-200ms")
node = Node("n1", *(["--queue-hot-rows"] if "queue" in sys.argv else []), memory="2GiB", env={"GOMAXPROCS": "1"}).ready()
bench = spawn("bench", "bench", "--server", "127.0.0.1:%d" % node.port, "--provisional-reads", "--workload", "one-row", "--rate", str(RATE), "--reads", "100",
              "--photos", "20000", "--accounts", "5000", "--images", "0", "--duration", "90s", "--interval", "3s", log=subprocess.PIPE)
rates = (int(m[1]) for line in bench.stdout if (m := re.search(rb"(\d+) commits/s", line)))


def take(count):
    return [next(rates) for _ in range(count)]


before = take(4)
if min(before[2:]) < 0.8 * RATE:
    end(2, "this machine does not keep up with %d a second before the fault: %s" % (RATE, before))
store.faults({"outage": "black-hole"})
time.sleep(8)
store.faults({"outage": ""})
after = take(18)[4:]
worst = min(sum(after[i:i + 3]) / 3 for i in range(len(after) - 2))
end(int(worst < 0.4 * RATE), "%d commits a second before the outage; from 4 s after it, in steps of 3 s: %s" % (before[-1], after))
