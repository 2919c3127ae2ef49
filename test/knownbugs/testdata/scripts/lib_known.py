"""Starts real processes on loopback for the reproductions that import it. The binary is $VARVE."""
import atexit, json, os, resource, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, urllib.request

import pymysql

VARVE = os.environ["VARVE"]
DIR = tempfile.mkdtemp(prefix="varve-bug-")
ENV = {k: v for k, v in os.environ.items() if not k.startswith(("AWS_", "VARVE_"))}
ENV.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_REGION="us-east-1",
           VARVE_CLUSTER_SECRET="0123456789abcdef0123456789abcdef", GOMAXPROCS="4")
started = []


@atexit.register
def clean_up():
    for p in started:
        p.kill()
    for p in started:
        p.wait()
    shutil.rmtree(DIR, ignore_errors=True)


def end(status, text):
    print(["right: ", "BUG: ", "could not tell: "][status] + text, flush=True)
    clean_up()
    os._exit(status)


sys.excepthook = lambda kind, error, trace: end(2, "%s: %s" % (kind.__name__, error))
signal.signal(signal.SIGTERM, lambda *_: end(2, "stopped"))


def free_port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


def spawn(name, *args, limits=None):
    def confine():
        for kind, most in (limits or {}).items():
            resource.setrlimit(kind, (most, most))
    log = open(os.path.join(DIR, name + ".log"), "ab")
    p = subprocess.Popen([VARVE, *args], env=ENV, stdout=log, stderr=log, preexec_fn=confine)
    started.append(p)
    return p


def wait_for(what, holds, seconds=60):
    deadline = time.time() + seconds
    while time.time() < deadline:
        try:
            if holds():
                return
        except (OSError, pymysql.Error):
            pass
        time.sleep(0.1)
    end(2, "timed out waiting until " + what)


def listens(port):
    socket.create_connection(("127.0.0.1", port), 1).close()
    return True


class Store:
    def __init__(self, latency="5ms"):
        self.port = free_port()
        spawn("store", "simstore", "--listen", "127.0.0.1:%d" % self.port, "--dir", DIR + "/store", "--latency", latency)
        wait_for("the store listens", lambda: listens(self.port))
        ENV["AWS_ENDPOINT_URL"] = "http://127.0.0.1:%d" % self.port

    def faults(self, **faults):
        url = "http://127.0.0.1:%d/_simstore/faults" % self.port
        urllib.request.urlopen(urllib.request.Request(url, json.dumps(faults).encode(), method="PATCH")).read()


class Etcd:
    def __init__(self):
        port = free_port()
        self.process = spawn("etcd", "etcd", "--listen", "127.0.0.1:%d" % port, "--dir", DIR + "/etcd")
        self.url = "http://127.0.0.1:%d" % port
        wait_for("etcd listens", lambda: listens(port))


class Node:
    def __init__(self, name, *flags, etcd=None, memory="256MiB", peer=None, limits=None):
        self.name, self.port, self.http, self.limits = name, free_port(), free_port(), limits
        self.args = ["serve", "--store", "s3://b/v", "--listen", "127.0.0.1:%d" % self.port, "--http", "127.0.0.1:%d" % self.http,
                     "--memory", memory, "--cache-size", "64MiB", "--cache-dir", DIR + "/" + name, *flags]
        if etcd:
            self.args += ["--etcd", etcd.url, "--name", name, "--peer-listen", "127.0.0.1:%d" % (peer or free_port())]
        self.start()

    def start(self):
        self.process = spawn(self.name, *self.args, limits=self.limits)

    def ready(self):
        wait_for(self.name + " is ready", lambda: self.connect().query("select 1") is not None)
        return self

    def connect(self, user="root", database=None, timeout=100):
        return pymysql.connect(host="127.0.0.1", port=self.port, user=user, database=database, autocommit=True,
                               connect_timeout=min(timeout, 10), read_timeout=timeout, max_allowed_packet=1 << 28)

    def alive(self):
        return self.process.poll() is None

    def log(self):
        return open(os.path.join(DIR, self.name + ".log"), errors="replace").read()

    def resident_mib(self, field="VmRSS"):
        try:
            return next(int(l.split()[1]) for l in open("/proc/%d/status" % self.process.pid) if l.startswith(field)) >> 10
        except (OSError, StopIteration):
            return 0

    def limit_like_a_container(self, mib):
        """Kills the node once it has more resident memory than this, as a container's limit would."""
        process = self.process

        def watch():
            while process.poll() is None:
                if self.resident_mib() > mib:
                    process.kill()
                time.sleep(0.02)
        threading.Thread(target=watch, daemon=True).start()


def cluster(count, **options):
    etcd = Etcd()
    nodes = [Node("n%d" % (i + 1), etcd=etcd, **options) for i in range(count)]
    return etcd, [n.ready() for n in nodes]


def sql(connection, *statements):
    """Runs statements, and returns the rows of the last."""
    cursor = connection.cursor()
    for statement in statements:
        cursor.execute(statement)
    return cursor.fetchall()


def attempt(connection, statement):
    """Returns a statement's rows, or its error's code."""
    try:
        return sql(connection, statement)
    except pymysql.Error as error:
        return error.args[0] & 0xFFFF


def in_background(work):
    """Returns a list that gets the result of work when that ends."""
    result = []
    threading.Thread(target=lambda: result.append(work()), daemon=True).start()
    return result


def move(via, database, to):
    wait_for("the database has moved", lambda: sql(via.connect(), "call varve.move('%s', '%s')" % (database, to.name)) is not None)


def count_to(n):
    """Returns the start of a query that has the numbers i in the table n."""
    return "with recursive n (i) as (select 1 union all select i + 1 from n where i < %d) " % n


def open_cursor(connection, query):
    """Executes a query that has no parameters with a server-side cursor, and returns the ID of its statement."""
    connection._execute_command(pymysql.constants.COMMAND.COM_STMT_PREPARE, query)
    statement = connection._read_packet().get_all_data()[1:5]
    while not connection._read_packet().is_eof_packet():
        pass
    connection._execute_command(pymysql.constants.COMMAND.COM_STMT_EXECUTE, statement + struct.pack("<BI", 1, 1))
    while not connection._read_packet().is_eof_packet():
        pass
    return statement


def replica_session(owner, other, query):
    """Gives the database d a replica on the other node, and returns a session that this has answered."""
    move(owner, "d", owner)
    sql(owner.connect(), "call varve.set_replicas('d', 1)")
    c = other.connect(database="d")
    sql(c, "set varve_read_from = 'replica'")
    metrics = lambda: urllib.request.urlopen("http://127.0.0.1:%d/metrics" % other.http).read().decode().splitlines()
    wait_for("the replica answers", lambda: sql(c, query) and any(l.startswith("varve_replica_reads_total") and l.split()[1] != "0" for l in metrics()))
    return c
