"""The error that an idle session keeps for SHOW WARNINGS must be within --memory."""
from lib_security import *


def check(rig):
    node = rig.node()
    tenant(node.connect(), "t")
    clients, deadline = [], time.time() + 80
    while len(clients) < 160 and node.peak < FAR_TOO_MUCH and time.time() < deadline:
        clients.append(node.connect("t", database="t"))
        error = attempt(clients[-1], "SELECT `%s`" % ("a" * 15000000))
        attempt(clients[-1], "SHOW COUNT(*) WARNINGS")  # which keeps them, and lets go of the statement
    return node.within_memory(), "with %d idle sessions, whose last error had %d bytes: %s" % (len(clients), len(str(error)), node.fate())


main(check)
