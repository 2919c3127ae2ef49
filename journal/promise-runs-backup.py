#!/usr/bin/python3
"""Follows a backup through kills of the owner, loses the region, and compares recoveries with the acknowledged commits.

Usage: promise-runs-backup.py VARVE NEW-DIR SEED KILLS. Needs python3-pymysql, and ports 22000 to 22099. See promise-runs.md.
"""
import collections, hashlib, itertools, json, os, random, shutil, subprocess, sys, threading, time, urllib.request
import pymysql

VARVE, DIR, SEED, KILLS = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
VAULT, WEST = 's3://vault/v?endpoint=http://127.0.0.1:22002', 3
os.makedirs(DIR)
draw, now, ids, stop = random.Random(SEED), time.monotonic, itertools.count(1), threading.Event()
procs, record, broken = {}, {}, []


def env(store=22000):
    return dict(AWS_ENDPOINT_URL=f'http://127.0.0.1:{store}', AWS_ACCESS_KEY_ID='x', AWS_SECRET_ACCESS_KEY='x',
                AWS_EC2_METADATA_DISABLED='true', VARVE_CLUSTER_SECRET='backups-0123456789abcdef01234', HOME=DIR)


def start(name, *args, store=22000):
    procs[name] = subprocess.Popen([VARVE, *args], env=env(store), stdout=open(f'{DIR}/{name}.log', 'a'), stderr=subprocess.STDOUT)


def kill(*names):
    for name in names:
        procs[name].kill()
    for name in names:
        procs.pop(name).wait()


def node(i):
    peers = [] if i == WEST else ['--etcd=http://127.0.0.1:22001', f'--peer-listen=127.0.0.1:{22030 + i}']
    start(f'n{i}', 'serve', '--store=s3://b/v', f'--name=n{i}', f'--listen=127.0.0.1:{22010 + i}', f'--http=127.0.0.1:{22020 + i}',
          f'--cache-dir={DIR}/cache{i}', '--cache-size=64MiB', '--memory=1GiB', '--spill-size=1GiB', f'--clock-file={DIR}/clock{i}',
          *peers, store=22002 if i == WEST else 22000)


def connect(i, db=None):
    return pymysql.connect(host='127.0.0.1', port=22010 + i, user='root', database=db, autocommit=True, read_timeout=90).cursor()


def ask(i, query):
    for until in itertools.repeat(now() + 60):
        try:
            k = connect(i)
            break
        except pymysql.MySQLError:
            assert now() < until, f'node {i} does not serve'
            time.sleep(0.2)
    k.execute(query)
    return k.fetchall()


def owner():
    for until, i in zip(itertools.repeat(now() + 60), itertools.cycle(range(3))):
        try:
            urllib.request.urlopen(f'http://127.0.0.1:{22020 + i}/readyz/shop', timeout=2)
            return i
        except OSError:
            assert now() < until, 'there is no owner'
            time.sleep(0.1)


def body(n):
    return random.Random(n).randbytes(50_000 if n % 20 == 0 else 20).hex()


def write():
    k = None
    while not stop.is_set():
        n = next(ids)
        t = record[n] = dict(sent=now(), fate='refused')
        try:
            k = k or connect(random.randrange(3), 'shop')
            for query in 'begin', f"insert into photo values ({n}, '{body(n)}')", f'insert into sale values ({n})', f'update total set n = n + {n} where id = {n % 500}':
                k.execute(query)
            t['fate'] = 'in doubt'
            k.execute('commit')
            t.update(fate='acknowledged', acked=now())
            k.execute('select last_commit_time()')
            t['time'] = str(k.fetchone()[0])
        except pymysql.MySQLError as e:
            t['error'], k = e.args[0] & 65535, None
            if t['fate'] == 'in doubt' and t['error'] not in (2006, 2013, 50002):
                t['fate'] = 'refused'
            time.sleep(0.2)


def faults_in(held, due, forbidden):
    newest = max(record[n]['sent'] for n in held)
    rules = {'lost': due - held, 'too late': forbidden & held, 'refused, but there': {n for n in held if record[n]['fate'] == 'refused'},
             'not a prefix': {n for n, t in record.items() if t.get('acked', newest) < newest} - held}
    return {rule: sorted(cases)[:5] for rule, cases in rules.items() if cases}


def admin(*args):
    subprocess.run([VARVE, *args], env=env(22002), check=True, timeout=120)


def judge(name, due, forbidden):
    held = {n for n, in ask(WEST, f'select id from {name}.sale')}
    found, totals = faults_in(held, due, forbidden), collections.Counter()
    for n in held:
        totals[n % 500] += n
    if dict(ask(WEST, f'select id, md5(body) from {name}.photo')) != {n: hashlib.md5(body(n).encode()).hexdigest() for n in held}:
        found['photos'] = 'differ'
    if dict(ask(WEST, f'select id, n from {name}.total where n > 0')) != totals:
        found['totals'] = 'differ'
    assert faults_in(held - {min(due)}, set(), set()), 'the judge misses a falsified state'
    print(name, len(held), 'commits:', found or 'every rule held')
    broken.extend(found)
    return held


def start_region():
    start('east', 'simstore', '--listen=127.0.0.1:22000', f'--dir={DIR}/east', f'--seed={SEED}')
    start('west', 'simstore', '--listen=127.0.0.1:22002', f'--dir={DIR}/west', f'--seed={SEED}', '--throttled=0.01', '--failed=0.01', '--stale-listings=0s-3s')
    start('etcd', 'etcd', '--listen=127.0.0.1:22001', f'--dir={DIR}/etcd')
    for i in range(3):
        node(i)


def main():
    start_region()
    for query in ('create database shop', 'create table shop.photo (id int primary key, body longblob)', 'create table shop.sale (id int primary key)',
                  'create table shop.total (id int primary key, n bigint)', 'insert into shop.total values ' + ','.join(f'({i}, 0)' for i in range(500))):
        ask(0, query)
    writers = [threading.Thread(target=write, daemon=True) for _ in range(32)]
    for w in writers:
        w.start()
    start('follow', 'backup', 'shop', '--to', VAULT, '--follow', f'--server=127.0.0.1:{22010 + owner()}')
    for _ in range(KILLS):
        time.sleep(draw.uniform(7, 14))
        i, disk = owner(), draw.choice(['own', 'empty'])
        kill(f'n{i}')
        print(f'killed n{i}, which returns with its {disk} disk')
        time.sleep(draw.uniform(0, 3))
        if disk == 'empty':
            shutil.rmtree(f'{DIR}/cache{i}')
        node(i)
    time.sleep(draw.uniform(15, 20))
    assert all(p.poll() is None for p in procs.values()), 'a process has ended by itself'
    lost = now()
    kill('n0', 'n1', 'n2', 'east', 'etcd', 'follow')
    stop.set()
    for w in writers:
        w.join()
    json.dump(record, open(DIR + '/record.json', 'w'))
    print(collections.Counter((t['fate'], t.get('error')) for t in record.values()))

    acked = {n: t['acked'] for n, t in record.items() if 'acked' in t}
    times = {n: t['time'] for n, t in record.items() if 'time' in t}
    due = {n for n in acked if acked[n] < lost - 30}
    moments = {f'past{i}': times[n] for i, n in enumerate(draw.sample(sorted(due & times.keys()), 2))}
    node(WEST)
    ask(WEST, 'show databases')
    for name, at in {'whole': None, **moments}.items():
        admin('recover', 'shop', '--from', VAULT, '--as', name, f'--server=127.0.0.1:{22010 + WEST}', *(['--to', at] if at else []))
    admin('check', 'shop', '--store', VAULT)
    missing = acked.keys() - judge('whole', due, set())
    print(len(missing), 'acknowledged commits are missing, from the last', round(lost - min([acked[n] for n in missing] + [lost]), 1), 's')
    for name, at in moments.items():
        judge(name, {n for n in times if times[n] <= at}, {n for n in times if times[n] > at})


def run(check):
    try:
        check()
    finally:
        kill(*procs)
    sys.exit(bool(broken))


if __name__ == '__main__':
    run(main)
