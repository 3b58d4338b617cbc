#!/usr/bin/env python3
"""Runs examples/loss-by-origin.sql on real nodes with default settings: a full routing table, a quiet spell, and bursts of changes.
Compares every window with plain dictionaries, and prints the delays. Usage: run.py [PREFIXES [PEERS [NODES [SLICES]]]]"""
import collections, http.client, json, os, random, shutil, subprocess, sys, tempfile, threading, time

PREFIXES, PEERS, NODES, SLICES = ([int(it) for it in sys.argv[1:]] + [1_000_000, 4, 3, 1][len(sys.argv) - 1:])
ROOT = os.path.abspath(os.path.dirname(__file__) + '/../..')
BRAID = os.environ.get('BRAID', ROOT + '/bin/braid')
PORT = int(os.environ.get('FIRST_PORT', 11600))
LOAD_ROWS, BURST_ROWS, BATCH_ROWS, MEASURED = 100_000, 300_000, 5000, 2000
folder = tempfile.mkdtemp()
env = dict(os.environ, BRAID_CLUSTER=folder + '/cluster.yaml')
delivered, refused = {}, []


def braid(*args):
    return subprocess.run([BRAID, *args], env=env, cwd=folder, text=True, capture_output=True)


def call(node, method, path, body=None):
    connection = http.client.HTTPConnection('127.0.0.1', PORT + 20 + node, timeout=600)
    connection.request(method, path, body, {'Authorization': 'Bearer ' + env['BRAID_TOKEN']})
    return connection.getresponse()


def post(stream, source, node, start, end, rows):
    reply = call(node, 'POST', f'/v1/streams/{stream}/batches', '{"source":"%s","from":%d,"until":%d,"rows":[%s]}' % (source, start, end, rows))
    text = reply.read().decode()
    if reply.status != 200 or json.loads(text).get('late_windows'): refused.append(f'{source} {start}: {reply.status} {text[:200]}')


def net(prefix):
    return f'{11 + (prefix >> 16)}.{prefix >> 8 & 255}.{prefix & 255}'


def bodies(routes):
    """Each collector's batches for one second, with @ for the second."""
    rows = ['{"ts":@%03d,"prefix":"%s.0/24","kind":"%s","origin_as":%s,"peer":"192.0.2.%d"}'
            % (i * 1000 // len(routes), net(prefix), 'announce' if origin else 'withdraw', origin or 'null', peer)
            for i, (prefix, peer, origin) in enumerate(routes)]
    return [','.join(rows[collector::BURST_ROWS // BATCH_ROWS]) for collector in range(BURST_ROWS // BATCH_ROWS)]


def collect(collector, first, script):
    for index, (_, texts) in enumerate(script):
        second = first + index
        time.sleep(max(0, second + 0.3 + collector / 200 - time.time()))
        post('route_changes', f'collector-{collector}', collector % 3, second * 1000, second * 1000 + 1000, texts[collector].replace('@', str(second)))


def probe(first, targets):
    for index, chosen in enumerate(targets):
        second = first + index
        rows = ','.join('{"ts":%d,"target":"%s.1","rtt_us":%s}' % (second * 1000, net(prefix), 'null' if lost else 9000) for prefix, lost in chosen)
        time.sleep(max(0, second + 0.95 - time.time()))
        post('measurements', 'probe', 0, second * 1000, second * 1000 + 1000, rows)


def watch():
    for line in call(1, 'GET', '/v1/queries/loss_by_origin/windows'):
        if line.startswith(b'data: ') and 'rows' in (event := json.loads(line[6:])):
            delivered[event['window']] = (time.time() - event['window'] - 1, [(row['origin_as'], row['sent'], row['lost']) for row in event['rows']])


def answer(table, chosen):
    totals = collections.defaultdict(lambda: [0, 0])
    for prefix, lost in chosen:
        votes = collections.Counter(origin for peer in range(PEERS) if (origin := table.get(prefix * PEERS + peer)))
        if votes:
            total = totals[min(votes, key=lambda origin: (-votes[origin], origin))]
            total[0] += 1
            total[1] += lost
    return sorted(((origin, *total) for origin, total in totals.items() if total[1]), key=lambda row: (-row[2], row[0]))[:20]


random.seed(1)
dump = [(i // PEERS, i % PEERS, 1000 + i // PEERS % 70_000) for i in range(PREFIXES * PEERS)]
churn = lambda count: [(i // PEERS, i % PEERS, random.choice([0, 1, 1, 1]) * random.randrange(1, 900)) for i in random.sample(range(len(dump)), count)]
phases = [('start', [])] * 5 + [('load', dump[i:i + LOAD_ROWS]) for i in range(0, len(dump), LOAD_ROWS)] + [('quiet', [])] * 15
for _ in range(3): phases += [('burst', churn(min(BURST_ROWS, len(dump))))] + [('burst', churn(500)) for _ in range(4)] + [('churn', churn(500)) for _ in range(8)]
script = [(routes, bodies(routes)) for _, routes in phases]
targets = [[(random.randrange(PREFIXES), random.random() < 0.05) for _ in range(MEASURED)] for _ in phases]

open(folder + '/cluster.key', 'w').write(braid('keygen').stdout)
open(folder + '/cluster.yaml', 'w').write(
    f'secret_file: cluster.key\nsql: [{ROOT}/examples/lanternet.sql, {ROOT}/examples/loss-by-origin.sql]\nsites:\n  - name: a\n    region: europe\n'
    '    location: [52, 4]\n    streams: [measurements, route_changes]\n    consoles: true\n    nodes:\n'
    + ''.join(f'      - {{name: a-{n}, peer: "127.0.0.1:{PORT + n}", http: "127.0.0.1:{PORT + 20 + n}"}}\n' for n in range(NODES)))
env['BRAID_TOKEN'] = braid('token', '--role', 'admin').stdout.strip()
nodes = [subprocess.Popen([BRAID, 'node', '--cluster', 'cluster.yaml', '--name', f'a-{n}', '--data', f'data/{n}'], cwd=folder, env=env,
                          stderr=open(f'{folder}/{n}.log', 'w')) for n in range(NODES)]
try:
    assert any(braid('status').returncode == 0 or time.sleep(1) for _ in range(60)), 'no cluster'
    if SLICES > 1: print(braid('query', 'slice', 'loss_by_origin', str(SLICES), '--stage', '2').stdout)
    threading.Thread(target=watch, daemon=True).start()
    first = int(time.time()) + 5
    senders = [threading.Thread(target=collect, args=(n, first, script)) for n in range(BURST_ROWS // BATCH_ROWS)] + [threading.Thread(target=probe, args=(first, targets))]
    for sender in senders: sender.start()
    time.sleep(first + [phase for phase, _ in phases].index('burst') - 1 - time.time())
    print('ms of work in a window with no change:', [replica.get('work_ms') for replica in json.load(call(0, 'GET', '/v1/queries/loss_by_origin/explain'))['stages'][2]['replicas']])
    time.sleep(first + len(phases) - 3 - time.time())
    print(braid('query', 'explain', 'loss_by_origin').stdout, braid('status').stdout, sep='\n')
    for sender in senders: sender.join()
    time.sleep(3)
    print(*refused[:5], sep='\n')
    table, wrong, delays = {}, 0, collections.defaultdict(list)
    for index, (phase, routes) in enumerate(phases):
        delay, rows = delivered.get(first + index, (float('inf'), None))
        wrong += rows != answer(table, targets[index])
        delays[phase].append(delay)
        table.update((prefix * PEERS + peer, origin) for prefix, peer, origin in routes)
    for phase, some in delays.items(): print(f'{phase}: {len(some)} windows, median {sorted(some)[len(some) // 2]:.2f} s, worst {max(some):.2f} s')
    print(f'{wrong} windows wrong or missing, {len(refused)} batches refused or late')
    if os.environ.get('LOGS'): shutil.copytree(folder, os.environ['LOGS'], ignore=shutil.ignore_patterns('data'), dirs_exist_ok=True)
    sys.exit(wrong > 0 or max(delays['burst']) > 2)
finally:
    for node in nodes: node.kill()
    for node in nodes: node.wait()
    shutil.rmtree(folder)
