"""Starts a small cluster of real processes, for the reproductions that import it."""
import os, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback

import pymysql


def free_port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


class Client:
    def __init__(self, port, db=None, **options):
        self.conn = pymysql.connect(host="127.0.0.1", port=port, user="root", database=db, autocommit=True,
                                    charset="utf8mb4", read_timeout=90, **options)

    def must(self, *statements):
        for statement in statements:
            with self.conn.cursor() as c:
                c.execute(statement)
                rows = c.fetchall()
        return rows

    def one(self, statement):
        return self.must(statement)[0][0]

    def run(self, statement):
        """Returns the rows, or the error's code."""
        try:
            return self.must(statement)
        except pymysql.MySQLError as e:
            self.error = e
            code = e.args[0] if e.args else 0
            return code & 0xFFFF if isinstance(code, int) and code else 2013

    def start(self, statement):
        """Runs a statement in the background. The result waits for it when it is called."""
        out = []
        t = threading.Thread(target=lambda: out.append(self.run(statement)), daemon=True)
        t.start()

        def wait(limit=90):
            t.join(limit)
            return out[0] if out else "running"
        return wait


class Cluster:
    def __init__(self, nodes=2, latency="2ms", flags=()):
        self.varve = os.environ["VARVE"]
        self.dir = tempfile.mkdtemp(prefix="varve-t-")
        self.processes, self.nodes, self.ports, self.flags = [], {}, {}, list(flags)
        self.count, self.latency = nodes, latency

    def spawn(self, name, *args):
        env = dict(os.environ, AWS_ENDPOINT_URL=f"http://127.0.0.1:{self.store}", AWS_ACCESS_KEY_ID=name,
                   AWS_SECRET_ACCESS_KEY="any", AWS_REGION="us-east-1", VARVE_CLUSTER_SECRET="a-secret-for-one-test-0123456789abcdef")
        env.pop("AWS_CA_BUNDLE", None)
        env.pop("VARVE_ROOT_PASSWORD", None)
        log = open(f"{self.dir}/{name}.log", "a")
        p = subprocess.Popen([self.varve, *args], env=env, stdout=log, stderr=log)
        self.processes.append(p)
        return p

    def __enter__(self):
        try:
            self.store, self.etcd = free_port(), free_port()
            self.spawn("store", "simstore", "--dir", f"{self.dir}/store", "--listen", f"127.0.0.1:{self.store}", "--latency", self.latency)
            self.spawn("etcd", "etcd", "--dir", f"{self.dir}/etcd", "--listen", f"127.0.0.1:{self.etcd}")
            for port in self.store, self.etcd:
                eventually(lambda: socket.create_connection(("127.0.0.1", port)).close() or True)
            for n in range(1, self.count + 1):
                self.start(n)
        except BaseException:
            self.__exit__()
            raise
        return self

    def start(self, n):
        self.ports.setdefault(n, (free_port(), free_port(), free_port()))
        sql, http, peer = (f"127.0.0.1:{p}" for p in self.ports[n])
        self.nodes[n] = self.spawn(f"node{n}", "serve", "--store", "s3://t/v", "--listen", sql, "--http", http, "--peer-listen", peer,
                                   "--name", f"node{n}", "--etcd", f"http://127.0.0.1:{self.etcd}", "--memory", "1GiB",
                                   "--cache-size", "256MiB", "--cache-dir", f"{self.dir}/cache{n}", *self.flags)
        eventually(lambda: self.dial(n).must("select 1"))

    def __exit__(self, *_):
        for p in self.processes:
            p.kill()
        for p in self.processes:
            p.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def dial(self, n, db=None, **options):
        return Client(self.ports[n][0], db, **options)

    def move(self, db, n, via=1):
        done = subprocess.run([self.varve, "move", db, "--to", f"node{n}", "--server", f"127.0.0.1:{self.ports[via][0]}"],
                              capture_output=True, text=True, timeout=60)
        if done.returncode:
            raise RuntimeError("varve move: " + done.stderr)

    def create(self, db, on):
        self.dial(on).must(f"create database {db}")
        self.move(db, on, via=on)


def eventually(check, limit=40):
    deadline = time.time() + limit
    while True:
        try:
            if check():
                return
        except (OSError, pymysql.MySQLError):
            pass
        if time.time() > deadline:
            raise TimeoutError("gave up waiting")
        time.sleep(0.1)


def main(test):
    """test returns (right, one line)."""
    try:
        right, line = test()
    except Exception as e:
        traceback.print_exc()
        print("could not tell:", e)
        sys.exit(2)
    print(("right: " if right else "BUG: ") + line)
    sys.exit(0 if right else 1)
