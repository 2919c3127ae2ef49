"""docs/errors.md: "KILL QUERY does not interrupt a commit ... while it is waiting for the store", and 50002 is for a store that has not
answered or an owner that was lost. So on a sound cluster an interrupted statement gets its answer, or 1317."""
import sys
from lib_promise import *


def test(c):
    c.up(1)
    killer, found = c.session(1), []
    killer.must("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, v INT)", "CREATE TABLE d.big (id INT PRIMARY KEY, v INT)", "SET cte_max_recursion_depth = 100000",
                "INSERT INTO d.big WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 30000) SELECT n, n FROM r")
    c.faults(latency="500ms")
    for q in "INSERT INTO t VALUES (1, 1)", "CREATE INDEX a ON t (v)", "CREATE INDEX b ON big (v)", "CALL varve.set_pace('d', '25')", "CREATE USER u", "CREATE DATABASE e":
        s = c.session(1, "d")
        connection = s.must("SELECT CONNECTION_ID()")[0][0]
        running = background(s.ask, q)
        time.sleep(0.2)
        killer.must(f"KILL QUERY {connection}")
        answer = running.wait(60)
        if isinstance(answer, Failure) and answer.code == 50002:
            found.append(q)
        time.sleep(1.5)
    return not found, f"these gave 50002: {found}"


run(test)
