"""docs/cluster.md: in a planned move, a running read, autocommit write or CALL gets "its answer", and nothing is left in doubt."""
from lib_promise import *


def test(c):
    c.up()
    root = c.session(2)
    root.must("CREATE DATABASE shop", "USE shop", "CREATE TABLE t (id INT PRIMARY KEY, pad TEXT)", "CREATE TABLE done (n INT)",
              "INSERT INTO t WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 400) SELECT n, REPEAT('x', 5000) FROM r",
              "CREATE PROCEDURE batches() BEGIN DECLARE i INT DEFAULT 0; WHILE i < 40 DO INSERT INTO done VALUES (i); COMMIT; SET @z = SLEEP(1); SET i = i + 1; END WHILE; END")
    c.move("shop", 1)
    statements = "SELECT pad, SLEEP(0.1) FROM t", "CALL batches()"
    running = [background(c.session(2, "shop").ask, q) for q in statements]
    time.sleep(2)
    assert all(r.is_alive() for r in running), "a statement ended before the move"
    c.move("shop", 3)
    found = [f"{q} gave {r.result}" for q, r in zip(statements, running) if isinstance(r.wait(60), Failure)]
    return not found, "; ".join(found) or "both statements got their answers"


run(test)
