#!/usr/bin/python3 -B
"""Uses a writing function, a temporary table, FULLTEXT and RETURNING in one transaction, while owners fail and move.

Usage: promise-runs-features.py VARVE NEW-DIR SEED FAULTS. Needs python3-pymysql, and ports 22000 to 22099. See promise-runs.md.

Each writer has a lane, and its nth commit adds the photo (lane, n). So the counters say what else a snapshot must hold.
"""
import collections, importlib, itertools, json, random, shutil, signal, subprocess, sys, threading, time
import pymysql

b = importlib.import_module('promise-runs-backup')
LANES, WORDS, IN_DOUBT = 10, ['fern', 'moss', 'river', 'stone', 'heron'], (2006, 2013, 50002)
SCHEMA = ['create table lane (id int primary key, n int)', 'insert into lane values ' + ','.join(f'({i}, 0)' for i in range(LANES)),
          'create table ticket (id int primary key, n int)', 'insert into ticket values (0, 0), (1, 0), (2, 0)',
          'create table photo (id int primary key, lane int, n int, caption text, fulltext (caption))',
          """create function add_photo(i int, l int, words text) returns int modifies sql data begin
               declare m int; update lane set n = n + 1 where id = l; select n into m from lane where id = l;
               insert into photo values (i, l, m, words); return m; end"""]
counts, fates, tickets, acked = collections.Counter(), {}, [], set()
history, phase = open(b.DIR + '/record.json', 'w', buffering=1), ['no fault']
threading.excepthook = lambda failure: require(False, 'the script', failure.exc_value)


def require(holds, rule, *detail):
    if not holds:
        b.broken.append(rule)
        print('BROKEN:', rule, str(detail)[:400], flush=True)


def query(k, text):
    began, reply = b.now(), None
    try:
        k.execute(text)
        return (reply := k.fetchall())
    except pymysql.MySQLError as e:
        reply = e
        raise
    finally:
        history.write(json.dumps([began, b.now(), threading.current_thread().name, text, reply], default=repr) + '\n')


def code(e):
    counts[f'error {e.args[0] & 65535} in {phase[0]}'] += 1
    return e.args[0] & 65535


def search(k, where='true'):
    word = random.choice(WORDS)
    found = query(k, f"select id from photo where match (caption) against ('+{word}' in boolean mode) and {where}")
    scanned = query(k, f"select id from photo where caption like '%{word}%' and {where}")
    require(sorted(found) == sorted(scanned), 'a search equals a scan', word, set(found) ^ set(scanned))


def write(k, lane):
    """Lasts as long as its connection, through any other error."""
    query(k, 'create temporary table mine (id int primary key, n int)')
    tried = []
    while not b.stop.is_set():
        i, explicit, committing = next(b.ids), random.random() < 0.6, False
        tried.append(i)
        try:
            query(k, 'rollback')
            kept = {row[0] for row in query(k, 'select id from mine')}
            require({j for j in tried if j in acked} <= kept <= {j for j in tried[:-1] if fates[j] != 'refused'}, 'a temporary table has its own commits', lane, kept)
            if explicit:
                query(k, 'begin')
            committing = not explicit
            (n,), = query(k, f"insert into mine values ({i}, add_photo({i}, {lane}, '{' '.join(random.sample(WORDS, 2))}')) returning n")
            if explicit:
                shown = query(k, f"update photo set caption = 'ticketed {random.choice(WORDS)}' where id = {i} returning lane, n")
                require(shown == ((lane, n),), 'RETURNING shows the row', i, shown)
                (ticket,), = query(k, f'update ticket set n = n + 1 where id = {i % 3} returning n')
                if i % 8 == 0:
                    search(k, f'id = {i}')
                committing = True
                query(k, 'commit')
                tickets.append((i % 3, ticket))
            fates[i] = lane, n
            acked.add(i)
        except pymysql.MySQLError as e:
            error = code(e)
            fates[i] = 'in doubt' if committing and error in IN_DOUBT else 'refused'
            if error in (2006, 2013):
                return
            require(error != 1146, 'a temporary table lasts as long as its session', lane)
            time.sleep(0.1)


def audit(k):
    due = set(acked)
    query(k, 'start transaction read only')
    photos = {i: (lane, n) for i, lane, n in query(k, 'select id, lane, n from photo')}
    wanted = [(lane, n + 1) for lane, last in query(k, 'select id, n from lane order by id') for n in range(last)]
    require(sorted(photos.values()) == wanted, "a function's writes are whole, and there once")
    require(all(photos.get(i) == fates[i] for i in due), 'no acknowledged commit is lost or changed')
    require(not any(fates.get(i) == 'refused' for i in photos), 'what was refused is absent')
    require(query(k, 'select sum(n) from ticket') == query(k, "select count(*) from photo where match (caption) against ('ticketed' in boolean mode)"), 'transactions are whole')
    search(k)
    query(k, 'commit')
    counts['snapshots'] += 1


def client(work, *args):
    while not b.stop.wait(0.2):
        try:
            work(b.connect(random.randrange(3), 'shop'), *args)
        except pymysql.MySQLError as e:
            code(e)


def fault(kind):
    i = b.owner()
    phase[0], process, cache = kind, b.procs[f'n{i}'], f'{b.DIR}/cache{i}'
    if kind == 'move':
        subprocess.run([b.VARVE, 'move', 'shop', f'--to=n{(i + b.draw.choice((1, 2))) % 3}', f'--server=127.0.0.1:{22010 + i}'], env=b.env(), check=True)
    elif kind == 'pause':
        process.send_signal(signal.SIGSTOP)
        time.sleep(4)
        process.send_signal(signal.SIGCONT)
    else:
        b.kill(f'n{i}')
        if kind == 'wipe':
            shutil.rmtree(cache)
        b.node(i)
        b.ask(i, 'select 1')
    counts[kind + 's'] += 1
    time.sleep(b.draw.uniform(4, 6))


def main():
    b.start('store', 'simstore', '--listen=127.0.0.1:22000', f'--dir={b.DIR}/store', f'--seed={b.SEED}')
    b.start('etcd', 'etcd', '--listen=127.0.0.1:22001', f'--dir={b.DIR}/etcd')
    for i in range(3):
        b.node(i)
    b.ask(0, 'create database shop')
    k = b.connect(0, 'shop')
    for text in SCHEMA:
        query(k, text)
    threads = [threading.Thread(target=client, args=args, daemon=True) for args in [(write, lane) for lane in range(LANES)] + [(audit,)] * 2]
    for thread in threads:
        thread.start()
    for kind in itertools.islice(itertools.cycle(b.draw.sample(['move', 'move', 'move', 'kill', 'wipe', 'pause'], 6)), b.KILLS):
        fault(kind)
    b.stop.set()
    for thread in threads:
        thread.join()
    require(len(tickets) == len(set(tickets)), 'no number is returned twice')
    b.kill('n0', 'n1', 'n2')
    shutil.rmtree(b.DIR + '/cache0')
    b.node(0)
    b.ask(0, 'select 1')
    audit(b.connect(0, 'shop'))
    print(len(acked), 'commits;', dict(counts), '; broken:', collections.Counter(b.broken))


try:
    main()
finally:
    b.kill(*b.procs)
sys.exit(bool(b.broken))
