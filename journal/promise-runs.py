#!/usr/bin/python3
"""Loads three nodes with clients of release 0.3.0's features while things fail, records every statement, and judges the replies.

Usage: promise-runs.py VARVE NEW-DIR SEED SECONDS [MYSQLDUMP...]. Needs python3-pymysql, mariadb-client, and ports 21000 to 21099. See promise-runs.md.
"""
import collections, itertools, json, os, random, re, shutil, signal, subprocess, sys, threading, time, urllib.request
import pymysql
VARVE, DIR, SEED, SECONDS, DUMPERS = (sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4]), sys.argv[5:])
os.makedirs(DIR)
record, now, ids = (open(DIR + '/record.jsonl', 'w'), time.monotonic, itertools.count(1))
counts, broken, errors, stop, mutex = (collections.Counter(), collections.defaultdict(list), collections.Counter(), threading.Event(), threading.Lock())
PROXY = """
import socket, sys, threading

def pump(a, b):
    try:
        while (d := a.recv(65536)):
            b.sendall(d)
    except OSError:
        pass
    for s in (a, b):
        try:
            s.shutdown(2)
        except OSError:
            pass
l = socket.create_server(('127.0.0.1', int(sys.argv[1])))
while True:
    a = l.accept()[0]
    try:
        b = socket.create_connection(('127.0.0.1', int(sys.argv[2])))
    except OSError:
        a.close()
        continue
    for x in ((a, b), (b, a)):
        x[0].setsockopt(6, 1, 1)
        threading.Thread(target=pump, args=x).start()
"""
procs = {}

def note(*fields):
    with mutex:
        record.write(json.dumps([round(now(), 4), *fields], default=str) + '\n')

def judge(rule, ok, *why):
    with mutex:
        counts[rule] += 1
    if not ok:
        broken[rule].append((round(now(), 3), *why))
        note('BROKEN', rule, why)

def start(name, *args, store=21000):
    env = dict(AWS_ENDPOINT_URL=f'http://127.0.0.1:{store}', AWS_ACCESS_KEY_ID=name, AWS_SECRET_ACCESS_KEY='x', AWS_EC2_METADATA_DISABLED='true', VARVE_CLUSTER_SECRET='features-0123456789abcdef0123', GOMAXPROCS='4', HOME=DIR)
    procs[name] = subprocess.Popen(args, env=env, stdout=open(f'{DIR}/{name}.log', 'a'), stderr=subprocess.STDOUT)

def end(name, sig=signal.SIGKILL):
    p = procs.pop(name)
    p.send_signal(sig)
    p.wait(95)

def node(i, store=21000):
    start(f'n{i}', VARVE, 'serve', '--store=s3://b/v', f'--name=n{i}', f'--listen=127.0.0.1:{21010 + i}', f'--http=127.0.0.1:{21020 + i}', f'--cache-dir={DIR}/cache{i}', '--cache-size=64MiB', '--memory=1GiB', '--spill-size=1GiB', f'--clock-file={DIR}/clock{i}', '--etcd=http://127.0.0.1:21001', f'--peer-listen=127.0.0.1:{21030 + i}', f'--peer-advertise=127.0.0.1:{21040 + i}', store=store)

def etcd():
    start('etcd', VARVE, 'etcd', '--listen=127.0.0.1:21001', f'--dir={DIR}/etcd')

def wipe(*names):
    [shutil.rmtree(f'{DIR}/{n}', True) for n in names]

def weather(**faults):
    urllib.request.urlopen(urllib.request.Request('http://127.0.0.1:21000/_simstore/faults', json.dumps({k.replace('_', '-'): v for k, v in faults.items()}).encode(), method='PATCH')).read()

class Failed(Exception):
    code = property(lambda e: e.args[0])

class Client:

    def __init__(self, db=None, user='root', at=None):
        self.id, self.at = (next(ids), random.randrange(4) if at is None else at)
        try:
            self.c = pymysql.connect(host='127.0.0.1', port=21010 + self.at, user=user, database=db, autocommit=True, read_timeout=120)
        except pymysql.MySQLError as e:
            raise Failed(e.args[0] & 65535, 'login') from None

    def __call__(self, q):
        sent = now()
        try:
            k = self.c.cursor()
            k.execute(q)
            rows = k.fetchall()
        except pymysql.MySQLError as e:
            note(self.id, self.at, sent, q, e.args)
            errors[e.args[0] & 65535] += 1
            raise Failed(e.args[0] & 65535, *e.args[1:]) from None
        note(self.id, self.at, sent, q, rows[:5])
        return rows

    def one(self, q):
        return self(q)[0][0]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.c._force_close()

def insist(f, limit=90):
    for began in itertools.repeat(now()):
        try:
            return f()
        except Failed:
            if now() - began > limit:
                raise
            time.sleep(0.3)

def once(q, db=None, at=None):
    with Client(db, at=at) as c:
        return c(q)
acked, outcomes, holds, secrets = (collections.Counter(), {}, [], [])

def ack(key, n):
    with mutex:
        acked[key] = max(acked[key], n)
        counts['acknowledged commits'] += 1

def call_and_go_on():
    """A failed CALL keeps its first two rows. After a loss, nothing more runs."""
    with Client(random.choice('ab')) as c:
        manual = random.random() < 0.5
        c(f'set autocommit = {int(not manual)}')
        while not stop.is_set():
            i, lost = (next(ids), False)
            outcomes[i] = 'no'
            for q in ['select 1' if manual else 'begin', f'insert into parts values ({i}, 0)', 'select count(*) from rc', f'call falter({i})', 'select sleep(0.2) from rc where k = 0', f'insert into parts values ({i}, 3)', 'commit']:
                if q == 'commit' and (not lost):
                    outcomes[i] = 'unknown'
                try:
                    c(q)
                    judge('a lost transaction stays lost', False, c.id, q) if lost else None
                    if q == 'commit':
                        outcomes[i] = 'yes'
                        ack('parts', 0)
                except Failed as e:
                    if lost and e.code > 50000:
                        judge('a lost transaction stays lost', True)
                    if e.code == 1062 and q.startswith('call') and (not lost):
                        continue
                    if q == 'commit' and e.code in (1213, 50001, 50003, 50004):
                        outcomes[i] = 'no'
                    if q in ('begin', 'select 1') or not (e.code > 50000 or (e.code == 1213 and q.startswith('select'))):
                        raise
                    lost = True
            if lost:
                c('rollback')
                time.sleep(0.2)
committing = {}

def raise_counter(db, k):
    with Client(db) as c:
        while not stop.is_set():
            c('begin')
            c(f'update rc set n = n + 1 where k = {k}')
            n = c.one(f'select n from rc where k = {k}')
            committing[db, k, n] = now()
            c('commit')
            ack((db, k), n)
            time.sleep(random.random() * 0.6)

def poll():
    """A commit may be missed only if it began before an earlier statement ended, and then for one second."""
    db = random.choice('ab')
    with Client(db) as c:
        c('set session transaction isolation level read committed')
        while not stop.is_set():
            c(random.choice(['begin', 'begin', 'start transaction read only']))
            ends = []
            try:
                for _ in range(10):
                    k = random.randrange(1, 4)
                    floor, sent = (acked[db, k], now())
                    n = c.one(f'select n from rc where k = {k}')
                    overlapped = n < floor and any((committing[db, k, floor] < ended > sent - 1 for ended in ends))
                    if overlapped:
                        counts['reads that missed an overlapping commit, as allowed'] += 1
                    judge('READ COMMITTED misses no commit', n >= floor or overlapped, c.id, db, k, n, floor)
                    ends.append(now())
                    time.sleep(random.random() * 0.3)
            except Failed as e:
                if e.code != 1213:
                    raise
            c('rollback')

def set_global():
    n = 10000 + next(ids)
    once(f'set global group_concat_max_len = {n}')
    ack('global', n)
    time.sleep(0.5)

def get_global():
    floor = acked['global']
    with Client(random.choice([None, 'a', 'b'])) as c:
        n = c.one('select @@group_concat_max_len')
        judge('a new session has the global', n >= floor, c.id, n, floor)
        for _ in range(10):
            floor = acked['global']
            n = c.one('select @@global.group_concat_max_len')
            judge('SET GLOBAL holds on every node', n >= floor, c.id, n, floor)
            time.sleep(0.1)

def hide_and_grant():
    with Client('a') as c:
        try:
            c('revoke select on a.secret from eve')
        except Failed as e:
            if e.code not in (1141, 1147):
                raise
        c(f'update secret set v = {next(ids)}')
        secrets.append(c.one('select last_commit_time()'))
        c('update secret set v = 0')
        c('grant select on a.secret to eve')
        c(f'update secret set v = {-next(ids)}')
        since = c.one('select last_commit_time()')
    with Client('a', 'eve') as c:
        try:
            got = c.one(f"select v from secret as of '{since}'")
        except Failed as e:
            if e.code != 1142:
                raise
            got = 1142
        judge('AS OF works since the grant', got < 0, c.id, got)
    time.sleep(2)

def pry():
    with Client(None, 'eve') as c:
        while secrets and (not stop.is_set()):
            time.sleep(0.2)
            try:
                judge('AS OF shows nothing from before the grant', False, c.id, c(f"select v from a.secret as of '{random.choice(secrets[-3:])}'"))
            except Failed as e:
                if e.code not in (1142, 1044):
                    raise
                judge('AS OF shows nothing from before the grant', True)

def write_locked():
    with Client('b') as c:
        while not stop.is_set():
            explicit = random.random() < 0.5
            if explicit:
                c('begin')
            c('update locked set n = n + 1')
            if explicit:
                time.sleep(random.random() * 0.2)
                c('commit')
            ack('locked', 0)
            time.sleep(0.05)

def read_lock():
    time.sleep(0.7)
    with Client('b') as c, Client('b') as other:
        c('set lock_wait_timeout = 5')
        name = random.choice(['locked', 'shown'])
        c(f'lock tables {name} read')
        seen = [other.one('select n from locked')]
        for _ in range(3):
            time.sleep(random.random() * 0.6)
            seen.append(other.one('select n from locked'))
            judge('a READ lock holds off writers', set(seen) == {c.one(f'select n from {name}')}, c.id, seen)
        c('unlock tables')

def named_lock():
    with Client('a') as c:
        if c.one("select get_lock('leader', 3)") == 1:
            hold = [now(), now(), c.id]
            holds.append(hold)
            for _ in range(4):
                time.sleep(random.random() * 0.3)
                sent = now()
                judge('a holder that is connected has its lock', c.one("select is_used_lock('leader') = connection_id()") == 1, c.id)
                hold[1] = sent
            c("select release_lock('leader')")

def chain():
    """b never runs ahead of a, and each database's two tables agree."""
    with Client('a') as a, Client('b') as b:
        while not stop.is_set():
            n = next(ids)
            for db, c in (('a', a), ('b', b)):
                c('begin')
                c(f'update first set n = greatest(n, {n})')
                c(f'update zlast set n = greatest(n, {n})')
                c('commit')
                ack(('chain', db), n)
                if db == 'a':
                    steps.append((n, acked['chain', 'b']))
steps = []

def dump():
    tool, single, floor = (random.choice(DUMPERS), random.random() < 0.7, acked['chain', 'b'])
    order, at = (random.sample('ab', 2), random.randrange(3))
    serving = procs.get(f'n{at}')
    p = subprocess.run([tool, '--no-defaults', '-h127.0.0.1', f'-P{21010 + at}', '-uroot', '--routines', *['--single-transaction'] * single, '--databases', *order], capture_output=True, text=True, timeout=300)
    note('dump', tool, single, p.returncode, p.stderr[-300:])
    if p.returncode:
        errors['dump failed'] += 1
        return time.sleep(0.5)
    got, name = ({}, f'{DIR}/dump{next(ids)}.sql')
    for part in re.split('(?m)^USE ', p.stdout)[1:3]:
        got[part[1]] = [int(n) for n in re.findall('INSERT INTO `(?:first|zlast)` VALUES\\s*\\((\\d+)\\)', part)]
    whole = all((len(re.findall(r, p.stdout)) == 2 for r in ['PROCEDURE `?falter`?\\(', 'TRIGGER `?noted', 'VIEW `seen` AS select', 'VIEW `shown` AS select', 'INSERT INTO `rc`', 'INSERT INTO `locked`'])) and [len(v) for v in got.values()] == [2, 2]
    outlived = ' (its own node ended)' * (serving is None or serving is not procs.get(f'n{at}'))
    judge('a dump that exits with 0 is whole' + outlived, whole, name, p.stderr)
    ok = whole and all((x == y >= floor for x, y in got.values())) and (not single or dict(steps).get(got['a'][0], 0) <= got['b'][0] <= got['a'][0])
    if whole:
        judge('a dump is of one moment', ok, name, single, got, floor)
    if not ok:
        open(name, 'w').write(p.stdout)

def loop(f, *args):
    while not stop.is_set():
        try:
            f(*args)
        except Failed:
            time.sleep(0.2)
        except Exception as e:
            judge('the script itself', False, f.__name__, repr(e))
        time.sleep(0.02)

def fault(kind, i, draw):
    name, pause = (f'n{i}', lambda: time.sleep(draw.uniform(3, 9)))
    if kind.startswith('kill') or kind == 'term':
        if kind == 'kill-old':
            subprocess.run(['cp', '-r', f'{DIR}/cache{i}', f'{DIR}/old'], capture_output=True)
            time.sleep(4)
        end(name, signal.SIGTERM if kind == 'term' else signal.SIGKILL)
        if kind in ('kill-old', 'kill-empty'):
            wipe(f'cache{i}')
        if kind == 'kill-old':
            os.rename(f'{DIR}/old', f'{DIR}/cache{i}')
        time.sleep(draw.uniform(0, 5))
        node(i)
    elif kind in ('pause', 'cut-peers'):
        p = procs[name if kind == 'pause' else f'proxy{i}']
        p.send_signal(signal.SIGSTOP)
        pause()
        p.send_signal(signal.SIGCONT)
    elif kind == 'cut-store':
        weather(client_outages={name: 'black-hole'})
        pause()
        weather(client_outages={name: ''})
    elif kind == 'outage':
        weather(outage='refuse')
        pause()
        weather(outage='')
    elif kind == 'move':
        for db in 'ab':
            subprocess.run([VARVE, 'move', db, '--to', f'n{draw.randrange(3)}', f'--server=127.0.0.1:{21010 + i}'], stdout=open(DIR + '/moves.log', 'a'), stderr=subprocess.STDOUT)
    elif kind == 'join':
        if 'n3' in procs:
            end('n3', signal.SIGTERM)
        wipe('cache3')
        node(3)
    elif kind == 'copy-joins':
        subprocess.run(['cp', '-r', DIR + '/store', DIR + '/copy'], capture_output=True)
        start('copy', VARVE, 'simstore', '--listen=127.0.0.1:21002', f'--dir={DIR}/copy')
        members = [p for n, p in procs.items() if re.fullmatch('n\\d', n)]
        for sig in (signal.SIGSTOP, signal.SIGCONT):
            for p in members:
                p.send_signal(sig)
            if sig == signal.SIGSTOP:
                node(4, 21002)
            for _ in range(8):
                time.sleep(1)
                served = subprocess.run(['timeout', '1', 'mariadb', '--no-defaults', '-h127.0.0.1', '-P21014', '-uroot', '-e', 'select n from a.first'], capture_output=True).returncode == 0
                judge('a node with a copy serves nothing', not served)
        end('n4')
        end('copy')
        wipe('copy', 'cache4')
    elif kind == 'destroy-all':
        for n in [n for n in procs if re.fullmatch('n\\d|etcd', n)]:
            end(n)
        wipe('etcd', *[f'cache{j}' for j in range(4)])
        etcd()
        [node(j) for j in range(3)]
    for j in range(3):
        try:
            insist(lambda: [once('select n from first', db, j) for db in 'ab'])
            judge('service returns', True)
        except Failed as e:
            judge('service returns', False, kind, j, e)

def main():
    start('store', VARVE, 'simstore', '--listen=127.0.0.1:21000', f'--dir={DIR}/store', f'--seed={SEED}')
    etcd()
    for i in range(5):
        start(f'proxy{i}', sys.executable, '-c', PROXY, str(21040 + i), str(21030 + i))
    for i in range(3):
        node(i)
    for j in range(3):
        insist(lambda: once('show databases', at=j))
    for db in 'ab':
        once(f'create database {db}', at=0)
        for q in ['create table parts (id int, part int, primary key (id, part))', 'create table rc (k int primary key, n int)', 'insert into rc values (0,0),(1,0),(2,0),(3,0)', 'create table secret (v int)', 'insert into secret values (0)', *[q for t in ('first', 'zlast', 'locked') for q in (f'create table {t} (n int)', f'insert into {t} values (0)')], 'create view seen as select n from first', 'create view shown as select n from locked', 'create trigger noted before insert on secret for each row set new.v = 0', 'create procedure falter(i int) begin insert into parts values (i, 1); insert into parts values (i, 2); insert into parts values (i, 9), (i, 1); insert into parts values (i, 8); end']:
            once(q, db, 0)
    once('create user eve', at=0)
    once('grant insert on a.rc to eve', at=0)
    work = [(f,) for f in [call_and_go_on] * 24 + [poll] * 6 + [get_global] * 4 + [named_lock] * 4 + [pry, write_locked, read_lock] * 2 + [set_global, hide_and_grant, chain] + [dump] * 2 * bool(DUMPERS)]
    threads = [threading.Thread(target=loop, args=w, daemon=True) for w in work + [(raise_counter, db, k) for db in 'ab' for k in (1, 2, 3)]]
    for t in threads:
        t.start()
    draw, until, done = (random.Random(SEED), now() + SECONDS, [])
    kinds = 'kill kill-old kill-empty term pause pause cut-peers cut-store outage move move join copy-joins destroy-all'.split()
    for kind in itertools.cycle(draw.sample(kinds, len(kinds))):
        time.sleep(4)
        if now() > until:
            break
        i = draw.randrange(3)
        note('fault', kind, i)
        done.append(kind)
        fault(kind, i, draw)
    stop.set()
    for t in threads:
        t.join(100)
    fault('destroy-all', 0, draw)
    for j in range(3):
        n = insist(lambda: once('select @@global.group_concat_max_len', at=j))[0][0]
        judge('a global outlasts the loss of all', n >= acked['global'], n)
    stored = collections.defaultdict(set)
    for db in 'ab':
        for i, part in insist(lambda: once('select * from parts', db)):
            stored[i].add(part)
        for k, n in insist(lambda: once('select * from rc', db)):
            judge('no commit is lost', n >= acked[db, k], db, k, n)
    for i, o in outcomes.items():
        judge('a transaction with a failed CALL is whole or absent, as told', stored[i] in dict(yes=[{0, 1, 2, 3}], no=[set()], unknown=[{0, 1, 2, 3}, set()])[o], i, o, stored[i])
    holds.sort()
    for x, y in zip(holds, holds[1:]):
        judge('a named lock has one holder', x[1] <= y[0] or x[0] == x[1], x, y)
    print('faults:', len(done) + 1, *done, '\nerrors:', dict(errors))
    for rule, n in sorted(counts.items()):
        print(f'{n:7} {rule}', f'BROKEN {len(broken[rule])} times: {broken[rule][:3]}' if broken[rule] else '')
    return int(any(broken.values()))
try:
    status = main()
finally:
    for name in list(procs):
        end(name)
    record.flush()
    wipe('store', 'etcd', *[f'cache{j}' for j in range(5)])
sys.exit(status)
