"""Service returns after any crash. Owners are killed from outside six times, while a tenant runs six different, harmless reports."""
import os, sys
from lib_promise import *

REPORTS = ["COUNT(*)", "SUM(a.id)", "MAX(b.id + c.id)", "MIN(a.id - c.id)", "AVG(b.id)", "SUM(c.id % 7)"]


def settle(c, node, q):
    for _ in range(20):
        answer = c.session(node, "shop", "app").ask(q)
        if not isinstance(answer, Failure) or answer.code == 50020:
            return answer
    raise RuntimeError(answer)


def test(c):
    c.up()
    c.session(1).must("CREATE DATABASE shop", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON shop.* TO app", "USE shop",
                      "CREATE TABLE sales (id INT PRIMARY KEY AUTO_INCREMENT)", "CREATE TABLE t (id INT PRIMARY KEY)",
                      "INSERT INTO t WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 600) SELECT n FROM r")
    history = []
    for report in REPORTS:
        if isinstance(settle(c, 1, "SELECT COUNT(*) FROM t"), Failure):
            break
        owner = c.owner("shop")
        background(c.session(owner % 3 + 1, "shop", "app").ask, f"SELECT {report} FROM t a, t b, t c WHERE a.id + b.id + c.id > 5")
        time.sleep(1.5)
        c.kill(owner)
        c.start(owner)
        c.ready(owner)
        history.append(owner)
    answer = settle(c, 1, "INSERT INTO sales VALUES ()")
    return not isinstance(answer, Failure), f"after {len(history)} crashes that it did not cause, the tenant's plain INSERT gave {answer or 'no error'}"


run(test)
