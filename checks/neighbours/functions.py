#!/usr/bin/env python3
"""Usage: functions.py BRAID DIRECTORY PORT, with Appetite in BRAID_CLASSPATH.
Runs three nodes, restarts any that ends, and creates a query of each function that ends them."""
import json, subprocess, sys, threading, time, urllib.request
from pathlib import Path

braid, home, port = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3])
home.mkdir(parents=True)
nodes = [{"name": f"n{i}", "peer": f"127.0.0.1:{port + i}", "http": f"127.0.0.1:{port + 10 + i}"} for i in range(3)]
site = {"name": "ams", "region": "europe", "streams": ["m"], "consoles": True, "nodes": nodes}
(home / "cluster.yaml").write_text(json.dumps({"secret_file": "key", "sql": ["main.sql"], "sites": [site]}))
(home / "main.sql").write_text("CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY main AS SELECT COUNT(*) AS n FROM m;")
(home / "key").touch(0o600)
(home / "key").write_bytes(subprocess.check_output([braid, "keygen"]))
cluster = ["--cluster", str(home / "cluster.yaml")]
token = subprocess.check_output([braid, "token", *cluster, "--role", "admin"], text=True).strip()
deaths, processes, running = [], {}, True


def call(method, path, body=None):
    for node in nodes:
        request = urllib.request.Request(f"http://{node['http']}/v1/{path}", body and body.encode(), {"Authorization": f"Bearer {token}"}, method=method)
        try:
            return json.load(urllib.request.urlopen(request, timeout=10))
        except OSError:
            time.sleep(0.2)


def supervise(name):
    while running:
        processes[name] = subprocess.Popen([braid, "node", *cluster, "--name", name, "--data", str(home / name)], stderr=open(home / f"{name}.log", "a"))
        processes[name].wait()
        deaths.append(name)


def send():
    while running:
        call("POST", "streams/m/batches", json.dumps({"source": "s", "rows": [{"v": 5}] * 20000}))
        time.sleep(0.2)


for node in nodes:
    threading.Thread(target=supervise, args=[node["name"]], daemon=True).start()
threading.Thread(target=send, daemon=True).start()
try:
    for function in "quit", "hoard":
        deaths.clear()
        while not call("POST", "queries", f"CREATE FUNCTION {function} AS 'Appetite.{function}'; CREATE QUERY q_{function} AS SELECT MAX({function}(v)) AS v FROM m;"):
            time.sleep(1)
        began = time.time()
        while not (reason := (call("GET", f"queries/q_{function}") or {}).get("stopped_because")) and time.time() < began + 90:
            time.sleep(1)
        print(f"{function}: stopped after {time.time() - began:.0f} s, because {reason}", flush=True)
        time.sleep(15)
        print(f"  nodes that ended: {sorted(deaths)}; main is {(call('GET', 'queries/main') or {}).get('state')}", flush=True)
finally:
    running = False
    for process in processes.values():
        process.kill()
