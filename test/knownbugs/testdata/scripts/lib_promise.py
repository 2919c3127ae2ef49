"""Real processes for the reproductions that import it: a simulated store, etcd and nodes, with proxies that can cut them off."""
import json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback, urllib.request
import pymysql

PASSWORD = "promise-root"


RESERVED = []


def free_port():
    """The socket stays bound, but never listens. So nobody else is given the port, and a server may still take it."""
    s = socket.socket()
    s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    s.bind(("127.0.0.1", 0))
    RESERVED.append(s)
    return s.getsockname()[1]


class Proxy:
    """Forwards a port. While `held` is true, bytes wait."""

    def __init__(self, target):
        self.target, self.held = target, False
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        background(self.accept)

    def accept(self):
        while True:
            a, _ = self.listener.accept()
            try:
                b = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                a.close()
                continue
            for x, y in (a, b), (b, a):
                x.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                background(self.pump, x, y)

    def pump(self, source, sink):
        try:
            while True:
                data = source.recv(65536)
                while self.held:
                    time.sleep(0.02)
                if not data:
                    break
                sink.sendall(data)
        except OSError:
            pass
        for s in source, sink:
            try:
                s.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


class Failure:
    """An error in place of rows. A lost connection has a code from 2000 to 2999, or 0."""

    def __init__(self, e):
        self.code = e.args[0] & 0xFFFF if isinstance(e.args[0], int) else 0
        self.text = str(e.args[-1])

    def __repr__(self):
        return f"error {self.code} ({self.text[:200]})"


class Session:
    def __init__(self, port, db, user, timeout):
        self.conn = pymysql.connect(host="127.0.0.1", port=port, user=user, password=PASSWORD, database=db,
                                    autocommit=True, read_timeout=timeout, connect_timeout=5)

    def ask(self, q):
        """Returns rows, or a Failure."""
        try:
            with self.conn.cursor() as c:
                c.execute(q)
                return [tuple(r) for r in c.fetchall()]
        except pymysql.MySQLError as e:
            return Failure(e)

    def must(self, *qs):
        for q in qs:
            rows = self.ask(q)
            if isinstance(rows, Failure):
                raise RuntimeError(f"{q}: {rows}")
        return rows


class background(threading.Thread):
    def __init__(self, f, *args):
        super().__init__(daemon=True)
        self.f, self.args, self.result = f, args, None
        self.start()

    def run(self):
        self.result = self.f(*self.args)

    def wait(self, seconds):
        self.join(seconds)
        return self.result


class Cluster:
    """Nodes are numbered from 1."""

    def __init__(self):
        self.dir, self.procs = tempfile.mkdtemp(), {}
        self.store, self.etcd = free_port(), free_port()
        self.sql, self.http, self.peer, self.peer_proxy, self.etcd_proxy = {}, {}, {}, {}, {}

    def env(self, name):
        return {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.store}", "AWS_ACCESS_KEY_ID": name, "AWS_SECRET_ACCESS_KEY": "x",
                "VARVE_ROOT_PASSWORD": PASSWORD, "VARVE_CLUSTER_SECRET": "promise-check-0123456789abcdef", "GOMAXPROCS": "4"}

    def spawn(self, name, *args, env={}):
        log = open(f"{self.dir}/{name}.log", "a")
        self.procs[name] = subprocess.Popen([os.environ["VARVE"], *args], env=self.env(name) | env, stdout=log, stderr=log)

    def up(self, nodes=3, *flags):
        self.flags = flags
        self.spawn("store", "simstore", "--listen", f"127.0.0.1:{self.store}", "--dir", self.dir + "/store")
        self.spawn("etcd", "etcd", "--listen", f"127.0.0.1:{self.etcd}", "--dir", self.dir + "/etcd")
        for n in range(1, nodes + 1):
            self.sql[n], self.http[n], self.peer[n] = free_port(), free_port(), free_port()
            self.peer_proxy[n], self.etcd_proxy[n] = Proxy(self.peer[n]), Proxy(self.etcd)
            self.start(n)
        for n in self.sql:
            self.ready(n)

    def start(self, n, env={}):
        self.spawn(f"node{n}", "serve", "--store", "s3://b/v", "--name", f"node{n}", "--memory", "512MiB", "--cache-size", "64MiB",
                   "--cache-dir", f"{self.dir}/node{n}", "--listen", f"127.0.0.1:{self.sql[n]}", "--http", f"127.0.0.1:{self.http[n]}",
                   "--etcd", f"http://127.0.0.1:{self.etcd_proxy[n].port}", "--peer-listen", f"127.0.0.1:{self.peer[n]}",
                   "--peer-advertise", f"127.0.0.1:{self.peer_proxy[n].port}", *self.flags, env=env)

    def answers(self, n, path):
        try:
            return urllib.request.urlopen(f"http://127.0.0.1:{self.http[n]}{path}", timeout=1).status == 200
        except OSError:
            return False

    def ready(self, n):
        for _ in range(300):
            if self.answers(n, "/readyz"):
                return
            if self.procs[f"node{n}"].poll() is not None:
                break
            time.sleep(0.2)
        raise RuntimeError(f"node{n} did not start: " + open(f"{self.dir}/node{n}.log").read()[-300:].replace("\n", " "))

    def owner(self, db, among=None):
        return next((n for n in among or self.sql if self.answers(n, "/readyz/" + db)), None)

    def session(self, n, db=None, user="root", timeout=60):
        return Session(self.sql[n], db, user, timeout)

    def move(self, db, n):
        self.session(n).must(f"CALL varve.move('{db}', 'node{n}')")

    def faults(self, **faults):
        body = json.dumps({k.replace("_", "-"): v for k, v in faults.items()}).encode()
        urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{self.store}/_simstore/faults", body, method="PATCH"))

    def cut_store(self, n, way="refuse"):
        self.faults(client_outages={f"node{n}": way})

    def isolate(self, n, cut=True):
        """Cuts a node off from the store and etcd, and stops others calling it. It keeps its clients."""
        self.cut_store(n, "refuse" if cut else None)
        self.peer_proxy[n].held = self.etcd_proxy[n].held = cut

    def kill(self, n):
        self.procs[f"node{n}"].kill()
        self.procs[f"node{n}"].wait()

    def pause(self, n, paused=True):
        self.procs[f"node{n}"].send_signal(signal.SIGSTOP if paused else signal.SIGCONT)

    def end(self):
        for p in self.procs.values():
            p.kill()
            p.wait()
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)


def run(test):
    """Runs test(cluster), which returns (whether the behaviour is right, a line), and exits."""
    cluster = Cluster()
    try:
        right, line = test(cluster)
        status, line = (0, "right: " + line) if right else (1, "BUG: " + line)
    except Exception as e:
        traceback.print_exc()
        status, line = 2, f"could not tell: {e}"
    finally:
        cluster.end()
    print(line, flush=True)
    os._exit(status)
