#!/usr/bin/python3
"""Loses acknowledged writes with no fault, and shows which build does. See eight-lost-commits.md.

Usage: eight-lost-commits.py OLD NEW, the binaries of 9286bba and 0a20bc70. Needs python3-pymysql.
"""
import contextlib, itertools, os, socket, subprocess, sys, tempfile, time
import pymysql

BUILDS = dict(zip(["old", "new"], sys.argv[1:]))
ENV = {**os.environ, "VARVE_CLUSTER_SECRET": "eight-lost-commits-0123456789abcdef", "VARVE_ROOT_PASSWORD": "root"}
SCHEMA = [
    "CREATE TABLE t (n INT PRIMARY KEY)",
    "CREATE PROCEDURE toggle() BEGIN SET autocommit = 0; INSERT INTO t VALUES (2); SET autocommit = 1; END",
    "CREATE PROCEDURE falter() BEGIN INSERT INTO t VALUES (1); SIGNAL SQLSTATE '45000'; END",
]
ONE, TWO = "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)"
MOVE = "the database moves to the other of the first two nodes"
CASES = {
    "plain": [ONE, TWO],
    "ANALYZE": ["BEGIN", ONE, "ANALYZE TABLE t", TWO],
    "moved": ["BEGIN", ONE, MOVE, "ANALYZE TABLE t"],
    "toggle": ["BEGIN", ONE, "CALL toggle()"],
    "failed SET": ["SET autocommit = 0", ONE, "SET autocommit = 1, time_zone = 'nonsense'", TWO, "SET autocommit = 1"],
    "failed CALL": ["CALL falter()"],
}


def address():
    with socket.create_server(("127.0.0.1", 0)) as s:
        return "127.0.0.1:%d" % s.getsockname()[1]


def connect(node, database=None):
    for _ in range(300):
        with contextlib.suppress(pymysql.Error):
            return pymysql.connect(host="127.0.0.1", port=int(node.split(":")[1]), user="root", password="root", database=database, autocommit=True)
        time.sleep(0.1)
    sys.exit("a node did not start")


def play(node, name, statements, move_away):
    """Prints the errors, whether the server said that a transaction was still open, and the rows after the client left."""
    errors = []
    with connect(node, "d") as client:
        for statement in statements:
            try:
                move_away() if statement is MOVE else client.query(statement)
            except pymysql.Error as error:
                errors.append(error.args[0])
        with contextlib.suppress(pymysql.Error):
            client.query("SET @x = 0")  # an error carries no status
        still_open = bool(client.server_status & 1)
    with connect(node, "d") as reader, reader.cursor() as cursor:
        cursor.execute("SELECT n FROM t")
        print(f"  {name:12} rows {[n for n, in cursor]!s:7} errors {errors!s:7} open {still_open}")
        cursor.execute("DELETE FROM t")


def cluster(builds, placements):
    with tempfile.TemporaryDirectory() as tmp, contextlib.ExitStack() as stack:
        def start(build, *args):
            process = subprocess.Popen([BUILDS[build], *args], env=ENV, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            stack.callback(process.wait)
            stack.callback(process.kill)

        etcd, nodes = address(), []
        start("new", "etcd", "--listen", etcd, "--dir", tmp + "/etcd")
        for i, build in enumerate(builds):  # the first makes the store, and so sets the cluster's version
            nodes.append(address())
            start(build, "serve", "--store", f"file://{tmp}/store", "--name", f"n{i}", "--listen", nodes[i], "--http", address(),
                  "--cache-dir", f"{tmp}/{i}", "--cache-size", "64MiB", "--memory", "1GiB", "--etcd", "http://" + etcd, "--peer-listen", address())
            connect(nodes[i]).close()
        admin = connect(nodes[0])
        for statement in ["CREATE DATABASE d", "USE d", *SCHEMA]:
            admin.query(statement)

        def move(to):
            subprocess.run([BUILDS["old"], "move", "d", "--to", f"n{to}", "--server", nodes[0]], env=ENV, check=True, stdout=subprocess.DEVNULL)

        for via, owner in placements:
            print(f"nodes {'+'.join(builds)}: client on n{via} ({builds[via]}), owner n{owner} ({builds[owner]})")
            for name, statements in CASES.items():
                move(owner)
                play(nodes[via], name, statements, lambda: move(1 - owner))


cluster(["old", "old"], [(0, 0), (1, 0)])
cluster(["new", "new"], [(0, 0), (1, 0)])
cluster(["old", "new", "new"], [*itertools.product([0, 1], [0, 1]), (2, 1)])
