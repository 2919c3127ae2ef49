"""Starts a simulated store and nodes for the reproductions that import it."""
import atexit, json, os, shutil, socket, subprocess, tempfile, time, urllib.request

import pymysql

VARVE = os.environ["VARVE"]
TMP = tempfile.mkdtemp()
_started = []


def _end():
    for p in _started:
        p.kill()
        p.wait()
    if not os.environ.get("KEEP"):
        shutil.rmtree(TMP, ignore_errors=True)


atexit.register(_end)


def free_port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


def _start(name, args, env=None):
    full = dict(os.environ, **(env or {}))
    full.pop("AWS_CA_BUNDLE", None)
    p = subprocess.Popen([VARVE] + args, env=full, stdout=open(f"{TMP}/{name}.log", "a"), stderr=subprocess.STDOUT)
    _started.append(p)
    return p


def wait_for(seconds, attempt):
    deadline = time.time() + seconds
    while True:
        try:
            return attempt()
        except Exception:
            if time.time() > deadline:
                raise
            time.sleep(0.2)


class Store:
    def __init__(self, *flags):
        self.port, self.dir = free_port(), f"{TMP}/store"
        self.url = f"http://127.0.0.1:{self.port}"
        self.process = _start("store", ["simstore", "--listen", f"127.0.0.1:{self.port}", "--dir", self.dir, *flags])
        wait_for(20, self.stats)

    def stats(self):
        return json.load(urllib.request.urlopen(self.url + "/_simstore/stats"))

    def faults(self, changes):
        urllib.request.urlopen(urllib.request.Request(self.url + "/_simstore/faults", json.dumps(changes).encode(), method="PATCH")).read()


class Node:
    def __init__(self, store, name, *flags, endpoint=None):
        self.port, self.http = free_port(), free_port()
        env = {"AWS_ENDPOINT_URL": endpoint or store.url, "AWS_ACCESS_KEY_ID": name, "AWS_SECRET_ACCESS_KEY": "any", "AWS_REGION": "us-east-1"}
        self.process = _start(name, ["serve", "--store", "s3://b/v", "--listen", f"127.0.0.1:{self.port}", "--http", f"127.0.0.1:{self.http}", *flags], env)
        wait_for(60, lambda: self.connect().close())

    def connect(self, db=None, **more):
        return pymysql.connect(host="127.0.0.1", port=self.port, user="root", database=db, autocommit=True, **more)

    def kill(self):
        self.process.kill()
        self.process.wait()


def run(connection, statement, args=None):
    with connection.cursor() as cursor:
        cursor.execute(statement, args)
        return cursor.fetchall()
