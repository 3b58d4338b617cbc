#!/usr/bin/env python3
"""idle.py CHECKOUT OUT [FIRST_PORT]: runs Lanternet's queries on 15 nodes with no probe, and prints a node's CPU by thread."""
import collections
import glob
import os
import re
import shutil
import subprocess
import sys
import time

SITES = {'ams': 'europe', 'lon': 'europe', 'fra': 'europe', 'nyc': 'north_america', 'chi': 'north_america'}
WARM_UP_S, MEASURED_S = 40, 30
checkout, out = map(os.path.abspath, sys.argv[1:3])
port = int((sys.argv + ['8100'])[3])
shutil.rmtree(out, ignore_errors=True)
os.makedirs(out)
with open(os.open(f'{out}/cluster.key', os.O_CREAT | os.O_WRONLY, 0o600), 'w') as key:
    key.write(os.urandom(32).hex())
text = f'secret_file: cluster.key\nplaintext_http: true\nsql: ["{checkout}/examples/lanternet.sql"]\nsites:\n'
names = []
for site, region in SITES.items():
    streams = 'measurements' + ', route_changes' * (site == 'lon')
    text += f'  - name: {site}\n    region: {region}\n    streams: [{streams}]\n    consoles: {str(site == "ams").lower()}\n    nodes:\n'
    for number in 1, 2, 3:
        names.append(f'{site}-{number}')
        text += f'      - {{name: {names[-1]}, peer: "127.0.0.1:{port}", http: "127.0.0.1:{port + 1}"}}\n'
        port += 2
open(f'{out}/cluster.yaml', 'w').write(text)


def threads(nodes):
    """Nanoseconds on a core, and times put on one, by the thread's name."""
    nanos, runs = collections.Counter(), collections.Counter()
    for task in (task for node in nodes for task in glob.glob(f'/proc/{node.pid}/task/*')):
        name = re.sub(r'[-#]?\d+$', '', open(task + '/comm').read().strip())
        ran, _, slices = map(int, open(task + '/schedstat').read().split())
        nanos[name] += ran
        runs[name] += slices
    return nanos, runs


options = {'BRAID_JAVA_OPTS': '-Xmx384m -XX:ActiveProcessorCount=2 ' + os.environ.get('BRAID_JAVA_OPTS', '')}
nodes = [subprocess.Popen([f'{checkout}/bin/braid', 'node', '--cluster', 'cluster.yaml', '--name', name, '--data', name], cwd=out,
                          env=os.environ | options, stdout=open(f'{out}/{name}.log', 'w'), stderr=subprocess.STDOUT) for name in names]
try:
    time.sleep(WARM_UP_S)
    nanos_before, runs_before = threads(nodes)
    time.sleep(MEASURED_S)
    nanos, runs = threads(nodes)
finally:
    for node in nodes:
        node.kill()
nanos, runs, seconds = nanos - nanos_before, runs - runs_before, MEASURED_S * len(nodes)
print(f'{nanos.total() / seconds / 1e6:6.2f} ms/s {runs.total() / seconds:6.1f} wakings/s  all')
for name, used in nanos.most_common(14):
    print(f'{used / seconds / 1e6:6.2f} ms/s {runs[name] / seconds:6.1f} wakings/s  {name}')
