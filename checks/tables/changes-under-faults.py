#!/usr/bin/env python3
"""Changes a table with a primary key through random nodes of three sites, while members of its trio are killed, paused and emptied.

Each writer owns a key, and sends its next change only once the last was acknowledged. So every window of every reader must show, for each
writer, the last change whose from_window has come. Run it from a checkout's root; FIRST_PORT moves its 18 ports. It exits with 1 on a
wrong window, and prints the delays. --calm leaves the faults out.
"""
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

BRAID = os.path.abspath("bin/braid")
PORT = int(os.environ.get("FIRST_PORT", 21400))
NODES = [f"{site}-{n}" for site in ("ams", "fra", "lon") for n in (1, 2, 3)]
WRITERS, RULES = 4, 30_000
SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE TABLE rules (k BIGINT PRIMARY KEY, v BIGINT, customer VARCHAR);
CREATE QUERY first AS SELECT k, v FROM rules WHERE k < 100;"""

work = tempfile.TemporaryDirectory()
os.chdir(work.name)
processes, changes, windows, done = {}, [[] for _ in range(WRITERS)], {}, threading.Event()


def braid(*words):
    return subprocess.check_output([BRAID, *words], text=True).strip()


def start(node):
    processes[node] = subprocess.Popen([BRAID, "node", "--cluster", "cluster.yaml", "--name", node, "--data", node],
                                       stderr=open(node + ".log", "a"), env={**os.environ, "BRAID_JAVA_OPTS": "-Xmx700m"})


def request(node, method, path, body=None, seconds=31):
    connection = http.client.HTTPConnection("127.0.0.1", PORT + 9 + NODES.index(node), timeout=seconds)
    connection.request(method, path, body, {"Authorization": "Bearer " + token})
    return connection.getresponse()


def call(node, method, path, body=None):
    try:
        reply = request(node, method, path, body)
        return reply.status, json.loads(reply.read() or "{}")
    except (OSError, http.client.HTTPException, ValueError):
        return 0, {}


def write(key):
    """Every fifth change deletes the row by its value, so it must see the one before."""
    while not done.is_set():
        number = len(changes[key]) + 1
        value = None if number % 5 == 0 else key * 1_000_000 + number
        sql = (f"DELETE FROM rules WHERE v = {key * 1_000_000 + number - 1} AND customer IS NULL" if value is None
               else f"INSERT INTO rules (k, v) VALUES ({key}, {value})")
        sent, tries = time.time(), 1
        while (answer := call(random.choice(NODES), "POST", "/v1/sql", sql))[0] != 200:
            assert answer[0] in (0, 429, 503), answer
            tries += 1
            time.sleep(0.05)
        changes[key].append(dict(value=value, window=answer[1]["from_window"], tries=tries, sent=sent, seconds=time.time() - sent))
        time.sleep(random.random() / 3)


def read(node, query, first):
    while not done.is_set():
        try:
            for line in request(node, "GET", f"/v1/queries/{query}/windows?from={first}", seconds=5):
                if line.startswith(b"data: ") and "rows" in (event := json.loads(line[6:])):
                    windows.setdefault((query, event["window"]), []).append((event["rows"], time.time() - event["window"] - 1))
                    first = event["window"] + 1
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.2)


def watch(query):
    first = call("ams-1", "GET", "/v1/queries/" + query)[1]["first_window"]
    for node in ("ams-2", "fra-3", "lon-2"):
        threading.Thread(target=read, args=(node, query, first), daemon=True).start()


def await_ready(nodes):
    deadline = time.time() + 120
    while not all(call(node, "GET", "/ready")[0] == 200 for node in nodes):
        assert time.time() < deadline, f"{nodes} are not ready"
        time.sleep(0.5)


def strike(members):
    for node, fault in zip(members, ("kill", "pause", "empty")):
        print(fault, node, flush=True)
        processes[node].send_signal(signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        time.sleep(8)
        if fault == "pause":
            processes[node].send_signal(signal.SIGCONT)
        else:
            processes[node].wait()
            if fault == "empty":
                shutil.rmtree(node)
            start(node)
        await_ready([node])
        time.sleep(12)


def wrong_windows():
    for (query, window), copies in sorted(windows.items()):
        for key, made in enumerate(changes):
            count = sum(change["window"] <= window for change in made)
            allowed = [made[count - 1]["value"] if count else None]
            # A try that got no answer may have counted before the one that did.
            if count < len(made) and made[count]["tries"] > 1:
                allowed.append(made[count]["value"])
            for rows, _ in copies:
                if next((row["v"] for row in rows if row["k"] == key), None) not in allowed:
                    yield f"{query} window {window} has {rows}, but key {key} should be {allowed}"


def spread(name, seconds):
    seconds = sorted(seconds)
    print(f"{name}: {len(seconds)}, median {1000 * seconds[len(seconds) // 2]:.0f} ms,"
          f" p99 {1000 * seconds[len(seconds) * 99 // 100]:.0f} ms, worst {1000 * seconds[-1]:.0f} ms")


open("cluster.key", "w").write(braid("keygen"))
open("q.sql", "w").write(SQL)
sites = [dict(name=site, region="europe", streams=["m"], consoles=True, nodes=[
    dict(name=node, peer=f"127.0.0.1:{PORT + i}", http=f"127.0.0.1:{PORT + 9 + i}") for i, node in enumerate(NODES) if node.startswith(site)])
    for site in ("ams", "fra", "lon")]
json.dump(dict(secret_file="cluster.key", sql=["q.sql"], sites=sites), open("cluster.yaml", "w"))
token = braid("token", "--cluster", "cluster.yaml", "--role", "admin")
try:
    for name in NODES:
        start(name)
    await_ready(NODES)
    rules = [dict(k=100 + k, v=k, customer=f"c{k % 1000}") for k in range(RULES)]
    assert call("fra-2", "POST", "/v1/tables/rules/rows", json.dumps(rules))[0] == 200
    for name in NODES:  # A node's first condition loads the SQL parser.
        assert call(name, "POST", "/v1/sql", "DELETE FROM rules WHERE k < 0")[0] == 200
    began = int(time.time())
    watch("first")
    writers = [threading.Thread(target=write, args=(key,)) for key in range(WRITERS)]
    for writer in writers:
        writer.start()
    time.sleep(10)
    assert call("lon-3", "POST", "/v1/sql", "CREATE QUERY later AS SELECT k, v FROM rules WHERE customer IS NULL")[0] == 200
    watch("later")
    if "--calm" in sys.argv:
        time.sleep(30)
    else:
        strike([node["name"] for node in call("ams-1", "GET", "/v1/nodes")[1]["nodes"] if "_tables" in node["trios"]])
    ended = int(time.time()) - 3
    done.set()
    for writer in writers:
        writer.join()
    kept = len(call("lon-1", "GET", "/v1/tables/rules/rows")[1]["rows"])
finally:
    done.set()
    for process in processes.values():
        process.kill()

made = [change for own in changes for change in own]
spread("INSERTs", [change["seconds"] for change in made if change["value"] is not None])
spread("DELETEs", [change["seconds"] for change in made if change["value"] is None])
spread("from sending until from_window starts", [change["window"] - change["sent"] for change in made])
spread("windows", [min(delay for _, delay in copies) for (_, window), copies in windows.items() if window > began + 15])
problems = list(wrong_windows())
problems += [f"{query} lacks window {window}" for query in ("first", "later") for window in range(began + 15, ended) if (query, window) not in windows]
problems += [f"writer {key} went back in time" for key, own in enumerate(changes) if sorted(c["window"] for c in own) != [c["window"] for c in own]]
problems += [f"only {kept} rows are left"] * (kept < RULES)
print(*problems[:10], f"{len(problems)} problems", sep="\n")
sys.exit(bool(problems))
