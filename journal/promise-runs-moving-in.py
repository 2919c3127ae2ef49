#!/usr/bin/python3 -B
"""Moves a live MySQL into Varve, and cuts over, while nodes and importers fail. A replica and a backup follow the same database.

Usage: promise-runs-moving-in.py VARVE NEW-DIR SEED FAULTS, with that many faults before the cutover, and half as many after it.
Needs MySQL 8.4's programs first in PATH, python3-pymysql, and ports 22000 to 22099. See promise-runs.md.

Each writer has a lane. What its nth transaction does depends only on n, so a snapshot's counters say what else it must hold.
"""
import collections, importlib, itertools, json, os, random, re, shutil, signal, subprocess, threading, time, zlib
import pymysql

b = importlib.import_module('promise-runs-backup')
draw, now, ask, connect, procs = b.draw, b.now, b.ask, b.connect, b.procs
OLD, REPLICA, LANES, NODES = 4, 5, 12, (0, 1, 2)
SCHEMA = ['create table lane (id int primary key, n int)',
          'create table sale (id int auto_increment primary key, lane int, n int, unique (lane, n))',
          'create table trail (lane int, n int)',  # with no key, so that nothing hides a change that is applied twice
          'create trigger noted after insert on sale for each row insert into trail values (new.lane, new.n)',
          'create table cart (id int primary key)',
          'create table item (cart int, i int, lane int, primary key (cart, i), foreign key (cart) references cart (id) on delete cascade)',
          'create table photo (lane int primary key, body longblob)', 'create table stray (id int primary key)',
          'insert into lane values ' + ','.join(f'({i}, 0)' for i in range(LANES)),
          'create table ballast (id int primary key, v text) select row_number() over () id, sha2(rand(), 512) v from lane a, lane b, lane c, lane d']
sent, acked = [{} for _ in range(LANES)], [{0: 0} for _ in range(LANES)]  # by lane: the time of each n
counts, names, state = collections.Counter(), itertools.count(), dict(writes=[OLD], cutting=False)
history = open(b.DIR + '/record.json', 'w', buffering=1)


def note(*entry):
    history.write(json.dumps([now(), *entry], default=str) + '\n')


def say(*words):
    note('step', *words)
    print(time.strftime('%T'), *words, flush=True)


def require(holds, rule, *detail):
    if not holds:
        b.broken.append(rule)
        if b.broken.count(rule) < 4:
            say('BROKEN:', rule, *detail)


def photo(lane, n):
    return random.Random(n * LANES + lane).randbytes(60_000 if n % 25 == 0 else 20)


def client(name, servers, step, pause):
    def loop():
        k = None
        while not b.stop.wait(pause):
            try:
                k = k or connect(random.choice(servers()), 'shop')
                step(k)
            except pymysql.MySQLError as e:
                note('error', name, e.args)
                counts[name, e.args[0] & 65535] += 1
                k = None
                time.sleep(0.2)
    thread = threading.Thread(target=loop, daemon=True)
    thread.start()
    return thread


def query(k, text):
    k.execute(text)
    return k.fetchall()


def sell(k, lane):
    began = now()
    k.execute('begin')
    n = query(k, f'select n + 1 from lane where id = {lane} for update')[0][0]
    require(n not in acked[lane], 'no acknowledged commit is lost', lane, n)
    require(n == 1 or n - 1 in sent[lane], 'what was refused is absent', lane, n)
    cart = n * LANES + lane
    for text in (f'update lane set n = n + 1 where id = {lane}', f'insert into sale (lane, n) values ({lane}, {n})', f'insert into cart values ({cart})',
                 f'insert into item values ({cart}, 1, {lane}), ({cart}, 2, {lane})', f'delete from cart where id = {cart - LANES}',
                 f"replace into photo values ({lane}, x'{photo(lane, n).hex()}')"):
        k.execute(text)
    sent[lane][n] = began
    try:
        k.execute('commit')
    except pymysql.MySQLError as e:
        if e.args[0] & 65535 not in (2006, 2013, 50002):
            del sent[lane][n]
        raise
    acked[lane][n] = now()
    note('commit', k.connection.port, lane, n, began)
    counts['commits at', 'MySQL' if k.connection.port == 22010 + OLD else 'Varve'] += 1


def audit(k, who, due=0, as_of=''):
    """Judges one snapshot, which must have all that was acknowledged before due, and returns its counters."""
    k.execute('start transaction read only')
    at = dict(query(k, f'select id, n from lane {as_of} where n > 0'))
    for table, columns, want in (('sale', 'count(*), sum(n)', lambda l, n: (n, n * (n + 1) // 2)), ('trail', 'count(*), sum(n)', lambda l, n: (n, n * (n + 1) // 2)),
                                 ('item', 'count(*), sum(cart * i)', lambda l, n: (2, 3 * (n * LANES + l))),
                                 ('photo', 'sum(crc32(body))', lambda l, n: (zlib.crc32(photo(l, n)),))):
        got = set(query(k, f'select lane, {columns} from {table} {as_of} group by lane'))
        require(got == {(l, *want(l, n)) for l, n in at.items()}, 'transactions are whole, and there once', who, table, at, got)
    k.execute('commit')
    note('snapshot', who, at)
    newest = max([due] + [sent[l].get(n, 0) for l, n in at.items()])
    require(all(acked[l].get(at.get(l, 0) + 1, newest) >= newest for l in range(LANES)), 'a snapshot has all earlier commits', who, at)
    counts['snapshots of', who] += 1
    return at


def watch(who, servers):
    seen = {}

    def step(k):
        at = audit(k, who, now() if state['writes'] == servers else 0)
        require(all(at.get(l, 0) >= n for l, n in seen.items()), 'reads never go back', who, seen, at)
        seen.update(at)
    return client(who, lambda: servers, step, 0.5)


def intrude(k):
    if not state['cutting']:
        k.execute('replace into stray values (1)')
        require(state['cutting'], 'no write before the cutover')


def server():
    return f'--server=127.0.0.1:{22010 + draw.choice(NODES)}'


def varve(*args):
    done = subprocess.run([b.VARVE, *args, server()], env=b.env(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=180)
    say(*args, '->', done.returncode, done.stdout.strip()[-300:])
    return done


def mysqld(i):
    flags = ['mysqld', '--no-defaults', '--user=root', f'--datadir={b.DIR}/mysql{i}', '--innodb-redo-log-capacity=16M', '--performance-schema=OFF', '--innodb-use-native-aio=OFF']
    if counts['starts of MySQL', i] == 0:
        subprocess.run([*flags, '--initialize-insecure'], check=True, capture_output=True)
    counts['starts of MySQL', i] += 1
    procs[f'mysql{i}'] = subprocess.Popen([*flags, f'--port={22010 + i}', '--bind-address=127.0.0.1', f'--socket={b.DIR}/socket{i}', '--mysqlx=OFF', f'--server-id={i}',
                                           '--gtid-mode=ON', '--enforce-gtid-consistency'], stderr=open(f'{b.DIR}/mysql{i}.log', 'a'))


def follow_varve(i):
    ask(i, f"""change replication source to source_host = '127.0.0.1', source_port = {22010 + draw.choice(NODES)}, source_user = 'follower',
               source_password = 'secret', get_source_public_key = 1, source_auto_position = 1, source_connect_retry = 1, source_retry_count = 1000""")
    ask(i, 'start replica')


def importer():
    state['importer'] = f'import{next(names)}'
    b.start(state['importer'], 'import', 'shop', f'--from=mysql://root@127.0.0.1:{22010 + OLD}/shop', '--follow', server())


def until(what, holds):
    deadline = now() + 150
    while not holds():
        assert now() < deadline, 'it never came about that ' + what
        time.sleep(0.5)
    say(what)


def is_ready():
    log = open(f"{b.DIR}/{state['importer']}.log").read()
    assert procs[state['importer']].poll() is None, log
    return 'ready for' in log[-100:]


def strike(kind):
    i = b.owner()
    say(kind, 'while the owner is', i)
    counts['faults', kind] += 1
    if kind in ('kill', 'stop'):
        procs[f'n{i}'].send_signal(signal.SIGKILL if kind == 'kill' else signal.SIGTERM)
        procs[f'n{i}'].wait(90)
        cache = f'{b.DIR}/cache{i}'
        if draw.random() < 0.7:  # it returns with the disk of its last such death, or an empty one
            shutil.move(cache, cache + '.new')
            os.makedirs(cache + '.old', exist_ok=True)
            shutil.move(cache + '.old', cache)
            shutil.move(cache + '.new', cache + '.old')
        b.node(i)
        ask(i, 'select 1')
    elif kind == 'pause':
        procs[f'n{i}'].send_signal(signal.SIGSTOP)
        time.sleep(draw.uniform(2, 9))
        procs[f'n{i}'].send_signal(signal.SIGCONT)
    elif kind == 'move':
        varve('move', 'shop', f'--to=n{(i + 1) % 3}')
    elif kind == 'kill the source':
        b.kill(f'mysql{OLD}')
        mysqld(OLD)
        ask(OLD, 'select 1')
    else:
        last = procs[state['importer']]
        last.send_signal(signal.SIGKILL if kind == 'kill the importer' else signal.SIGSTOP)
        importer()
        time.sleep(draw.uniform(0, 4))
        last.send_signal(signal.SIGCONT)


def storm(n, *more):
    kinds = ['kill', 'kill', 'pause', 'move', 'stop', *more]
    for kind in itertools.islice(itertools.cycle(draw.sample(kinds, len(kinds))), n):
        strike(kind)
        time.sleep(draw.uniform(2, 7))


def cut_over():
    require(varve('cutover', 'shop').returncode != 0, 'a cutover needs a read-only source')
    zombie = procs[state['importer']]
    zombie.send_signal(signal.SIGSTOP)
    importer()
    until('the import is ready', is_ready)
    ask(OLD, 'set global super_read_only = on')
    state['cutting'] = True
    fault = threading.Timer(draw.uniform(0, 0.5), strike, [draw.choice(['kill', 'kill', 'pause', 'move'])])
    fault.start()
    until('it has cut over', lambda: varve('cutover', 'shop').returncode == 0)
    state['writes'] = NODES
    fault.join()
    until('every writer has left MySQL', lambda: not ask(OLD, "select id from information_schema.processlist where db = 'shop' and info is null and time < 1"))
    ask(OLD, 'set global read_only = off')
    ask(OLD, 'insert into shop.stray values (2)')
    zombie.send_signal(signal.SIGCONT)
    ask(OLD, "set global gtid_purged = '+%s'" % re.search(r'GTIDs (\S+)', varve('cutover', 'shop').stdout)[1])
    follow_varve(OLD)


def judge_the_end(moments):
    for i in OLD, REPLICA:
        until(f'MySQL {i} has caught up', lambda: all(n >= max(acked[l]) for l, n in ask(i, 'select id, n from shop.lane')))
        audit(connect(i, 'shop'), 'a MySQL at the end', now())
    require(all(procs[name].poll() is None for name in ('n0', 'n1', 'n2', 'backup')), 'nothing ends by itself')
    require(varve('backup', 'shop', '--to', b.VAULT).returncode == 0, 'the last round succeeds')
    b.kill('n0', 'n1', 'n2', 'etcd', 'backup')
    for name in 'cache0', 'cache1', 'cache2', 'etcd':
        shutil.rmtree(f'{b.DIR}/{name}')
    b.start('etcd', 'etcd', '--listen=127.0.0.1:22001', f'--dir={b.DIR}/etcd')
    for i in *NODES, b.WEST:
        b.node(i)
    require(not ask(0, 'select * from shop.stray where id = 2'), 'no import writes after the cutover')
    audit(connect(0, 'shop'), 'the bucket alone', now())
    ask(b.WEST, 'create user seller')
    ask(b.WEST, 'grant all on *.* to seller')
    for i, at in enumerate([None, *moments]):
        b.admin('recover', 'shop', '--from', b.VAULT, '--as', f'copy{i}', f'--server=127.0.0.1:{22010 + b.WEST}', *(['--to', at] if at else []))
        got = audit(connect(b.WEST, f'copy{i}'), 'a recovery', 0 if at else now())
        require(got == audit(connect(0, 'shop'), 'the past', as_of=f"as of '{at}'" if at else ''), 'a recovery is exact', at)
        ask(b.WEST, f'insert into copy{i}.sale (lane, n) values (-1, 0)')  # a copy inherits no import, and its ids are unused
    b.admin('check', 'shop', '--store', b.VAULT)


def main():
    b.start_region()
    mysqld(OLD)
    mysqld(REPLICA)
    ask(OLD, 'create database shop')
    ask(OLD, 'create user seller')
    ask(OLD, 'grant all on shop.* to seller')
    for text in SCHEMA:
        connect(OLD, 'shop').execute(text.replace('create trigger', 'create definer = seller trigger'))
    for i, text in zip(NODES, ('create user seller', "create user follower identified by 'secret'", 'grant all on *.* to seller')):
        ask(i, text)
    clients = [client('writer', lambda: state['writes'], lambda k, lane=lane: sell(k, lane), 0.08) for lane in range(LANES)]
    importer()
    time.sleep(draw.uniform(1, 2.5))
    strike(draw.choice(['kill', 'pause', 'move', 'pause the importer']))
    until('the import is ready', is_ready)
    varve('feed', 'shop', 'on').check_returncode()
    ask(0, 'grant select, show view, trigger, replication slave on shop.* to follower')
    subprocess.run(['mysql', '--no-defaults', '-h127.0.0.1', f'-P{22010 + REPLICA}', '-uroot'], check=True, input=subprocess.check_output(
        'mysqldump --no-defaults -h127.0.0.1 -P22010 -ufollower -psecret --single-transaction --databases shop'.split()))
    follow_varve(REPLICA)
    b.start('backup', 'backup', 'shop', '--to', b.VAULT, '--follow', server())
    clients += [watch('Varve', NODES), watch('Varve', NODES), watch('the replica', [REPLICA]), client('intruder', lambda: NODES, intrude, 0.05)]
    storm(b.KILLS // 2, 'kill the importer', 'pause the importer', 'kill the source')
    moments = [str(ask(0, 'select now(6)')[0][0])]
    for text in 'alter table shop.sale add note int default 7', 'create index by_n on shop.trail (n)', 'alter table shop.ballast modify id bigint':
        ask(OLD, text)
    time.sleep(draw.uniform(0, 3))
    storm(b.KILLS // 2, 'kill the importer', 'pause the importer')
    until('the import is ready', is_ready)
    cut_over()
    clients.append(watch('the way back', [OLD]))
    storm(b.KILLS // 2)
    moments.append(str(ask(0, 'select now(6) - interval 1 second')[0][0]))
    b.stop.set()
    for c in clients:
        c.join()
    judge_the_end(moments)
    say(sorted(counts.items(), key=str), collections.Counter(b.broken) or 'every rule held')


b.run(main)
