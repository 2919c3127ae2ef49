"""docs/errors.md: varve_store_timeout "is how long a statement waits for the store before it gets one of these errors"."""
import os, sys
from lib_promise import *


def test(c):
    c.up(1)
    s = c.session(1, timeout=75)
    s.must("CREATE DATABASE shop", "USE shop", "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", "SET varve_store_timeout = 3")
    c.faults(outage="refuse")
    time.sleep(3)
    began = time.time()
    answer = s.ask("SELECT * FROM t AS OF NOW(6)")
    took = time.time() - began
    return took < 20, f"with a timeout of 3 s, AS OF ended after {took:.0f} s with {answer}"


run(test)
