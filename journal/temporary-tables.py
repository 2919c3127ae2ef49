"""Times temporary tables on the servers whose ports are given, in turns, and checks that their answers agree."""
import sys
import time

import pymysql

SETUP = """drop database if exists tmp; create database tmp; use tmp; create table digit (d int);
insert into digit values (0), (1), (2), (3), (4), (5), (6), (7), (8), (9); create table t (id int primary key, g int, s varchar(40))"""
FILL = """insert into t select n, n * 7919 % 1000, md5(n) from (select {0} * 100000 + a.d + 10 * b.d + 100 * c.d + 1000 * e.d + 10000 * f.d as n
from digit a, digit b, digit c, digit e, digit f) numbers order by n"""
LOOP = """create procedure fill() begin declare i int default 0;
while i < 20000 do insert into x values (i, i, 'a'); set i = i + 1; end while; end"""
MAKE, DROP = "create temporary table x like t", "drop temporary table x"
CASES = {
    "make, fill with 20 rows, join, drop; 500 times": [s for i in range(500) for s in (
        MAKE, f"insert into x select * from t where id between {i * 99} and {i * 99 + 19}", "select sum(t.g) from x join t using (id)", DROP)],
    "5,000 single inserts": [MAKE] + [f"insert into x values ({i * 7919 % 5000}, {i}, 'a')" for i in range(5000)],
    "5,000 reads by key": [f"select g from x where id = {i}" for i in range(5000)] + [DROP],
    "20,000 inserts in a procedure": [MAKE, "call fill()", "select sum(g) from x", DROP],
    "copy 1,000,000 rows": [MAKE, "insert into x select * from t"],
    "index them": ["alter table x add key (g)"],
    "scan them": ["select count(*), max(s) from x where s < '8'"],
    "join a tenth": ["select sum(t.g) from t join x using (id) where t.id < 100000"],
    "update a tenth": ["update x set g = g + 1 where id < 100000", "select count(*) from x where g = 1000", DROP],
}


def run(cursor, statements):
    began, answers = time.time(), []
    for statement in statements:
        cursor.execute(statement)
        answers.append(tuple(cursor.fetchall()))
    return round(1000 * (time.time() - began)), tuple(answers)


cursors = [pymysql.connect(host="127.0.0.1", port=int(port), user="root", autocommit=True).cursor() for port in sys.argv[1:]]
for c in cursors:
    run(c, SETUP.split(";") + [LOOP] + [FILL.format(i) for i in range(10)])
times = {name: [] for name in CASES}
for _ in range(3):
    for name, statements in CASES.items():
        ms, answers = zip(*(run(c, statements) for c in cursors))
        assert len(set(answers)) == 1, name
        times[name].append(ms)
for name, rounds in times.items():
    print("|", name, "|", " | ".join(", ".join(map(str, ms)) for ms in zip(*rounds)), "|")
