"""Starts throwaway Varve nodes on loopback for the reproductions that import it. Every node runs under a cap on its memory."""
import os
import resource
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

import pymysql

VARVE = os.environ.get("VARVE", "bin/varve")
ROOT_PASSWORD = "root-password"
MiB = 1 << 20
RSS_CAP = 3500 * MiB  # a node that passes this is killed, as its container would have been long before
FAR_TOO_MUCH = 1536 * MiB  # for a node that is given --memory 1GiB
ADDRESS_SPACE_CAP = 24 << 30


def free_port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


class Node:
    def __init__(self, rig, name, flags):
        self.name, self.port, self.http = name, free_port(), free_port()
        self.log_path = os.path.join(rig.dir, name + ".log")
        self.peak, self.capped = 0, False
        args = [VARVE, "serve", "--store", "file://" + os.path.join(rig.dir, "store"), "--listen", "127.0.0.1:%d" % self.port,
                "--http", "127.0.0.1:%d" % self.http, "--memory", "1GiB", "--cache-dir", os.path.join(rig.dir, name),
                "--cache-size", "256MiB", "--spill-size", "512MiB"]
        if rig.etcd:
            args += ["--etcd", rig.etcd, "--peer-listen", "127.0.0.1:%d" % free_port(), "--name", name, "--patience", "3s"]
        self.process = rig.spawn(args + list(flags), self.log_path)
        resource.prlimit(self.process.pid, resource.RLIMIT_AS, (ADDRESS_SPACE_CAP, ADDRESS_SPACE_CAP))
        threading.Thread(target=self.watch, daemon=True).start()

    def rss(self):
        try:
            with open("/proc/%d/statm" % self.process.pid) as f:
                return int(f.read().split()[1]) * os.sysconf("SC_PAGE_SIZE")
        except (OSError, IndexError):
            return 0

    def cpu_seconds(self):
        with open("/proc/%d/stat" % self.process.pid) as f:
            fields = f.read().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def watch(self):
        while self.alive():
            self.peak = max(self.peak, self.rss())
            if self.peak > RSS_CAP:
                self.capped = True
                self.process.kill()
                return
            time.sleep(0.01)

    def alive(self):
        return self.process.poll() is None

    def within_memory(self):
        return self.alive() and self.peak < FAR_TOO_MUCH

    def log(self):
        with open(self.log_path, errors="replace") as f:
            return f.read()

    def fate(self):
        """Says how the node has fared."""
        if self.capped:
            return "it was killed at %d MiB resident, with --memory 1GiB" % (self.peak // MiB)
        if self.alive():
            return "it is alive, and peaked at %d MiB with --memory 1GiB" % (self.peak // MiB)
        reasons = [l for l in self.log().splitlines() if l.startswith(("fatal error", "panic:", "runtime: out of memory", "runtime: goroutine stack"))]
        return "it exited (%s)" % "; ".join(reasons[:2])[:200]

    def connect(self, user="root", password=None, database=None, **more):
        if password is None:
            password = ROOT_PASSWORD if user == "root" else "p"
        more.setdefault("read_timeout", 90)
        return pymysql.connect(host="127.0.0.1", port=self.port, user=user, password=password, database=database,
                               autocommit=True, max_allowed_packet=1 << 30, **more)

    def ready(self):
        deadline = time.time() + 60
        while True:
            try:
                self.connect().close()
                return self
            except pymysql.Error:
                if time.time() > deadline or not self.alive():
                    raise RuntimeError("the node did not start: " + self.log()[-500:])
                time.sleep(0.1)


class Rig:
    def __init__(self):
        self.dir, self.processes, self.etcd, self.count = tempfile.mkdtemp(), [], None, 0
        self.env = dict(os.environ, VARVE_ROOT_PASSWORD=ROOT_PASSWORD, VARVE_CLUSTER_SECRET="a-secret-for-tests-0123456789", GOMAXPROCS="4")
        self.env.pop("AWS_CA_BUNDLE", None)

    def spawn(self, args, log_path):
        with open(log_path, "ab") as log:
            self.processes.append(subprocess.Popen(args, stdout=log, stderr=log, env=self.env))
        return self.processes[-1]

    def start(self, *flags):
        self.count += 1
        return Node(self, "node%d" % self.count, flags)

    def node(self, *flags):
        return self.start(*flags).ready()

    def cluster(self, size, *flags):
        address = "127.0.0.1:%d" % free_port()
        self.spawn([VARVE, "etcd", "--listen", address, "--dir", os.path.join(self.dir, "etcd")], os.path.join(self.dir, "etcd.log"))
        self.etcd = "http://" + address
        for _ in range(300):
            try:
                socket.create_connection(("127.0.0.1", int(address.split(":")[1]))).close()
                break
            except OSError:
                time.sleep(0.1)
        return [n.ready() for n in [self.start(*flags) for _ in range(size)]]

    def close(self):
        for p in self.processes:
            p.kill()
            p.wait()
        shutil.rmtree(self.dir, ignore_errors=True)


def sql(connection, *statements):
    """Runs statements that must succeed, and returns the rows of the last."""
    with connection.cursor() as cursor:
        for statement in statements:
            cursor.execute(statement)
        return cursor.fetchall()


def attempt(connection, statement):
    """Returns a statement's rows, or its error."""
    try:
        return sql(connection, statement)
    except pymysql.Error as e:
        return e


def failed(outcome):
    return isinstance(outcome, Exception)


def tenant(root, name):
    """Makes a database and an account of that name, as docs/sessions.md says to."""
    sql(root, "CREATE DATABASE " + name, "CREATE USER %s IDENTIFIED BY 'p'" % name, "GRANT ALL ON %s.* TO %s" % (name, name))


def forwarding(rig, name):
    """Starts two nodes, and a tenant whose table `one` has one row. Returns its database's owner, and the other node."""
    nodes = rig.cluster(2)
    root = nodes[0].connect()
    tenant(root, name)
    sql(root, "CREATE TABLE %s.one (a INT PRIMARY KEY)" % name, "INSERT INTO %s.one VALUES (1)" % name)
    owner = [row[2] for row in sql(root, "CALL varve.owners()") if row[0] == name][0]
    return sorted(nodes, key=lambda node: node.name != owner)


def background(work, *args):
    """Runs work on a thread, and returns a list that will hold what it returns."""
    outcome = []
    threading.Thread(target=lambda: outcome.append(work(*args)), daemon=True).start()
    return outcome


def main(check):
    """check(rig) returns whether the behaviour is right, and a line that says what it saw."""
    rig = Rig()
    try:
        right, line = check(rig)
        status = 0 if right else 1
    except Exception:
        traceback.print_exc()
        status, line = 2, "could not tell"
    finally:
        rig.close()
    print(("ok: ", "BUG: ", "")[status] + line, flush=True)
    os._exit(status)
