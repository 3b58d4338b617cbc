#!/usr/bin/env python3
"""Records a small cluster of a release, and what it answered, for ReleasedDataTest.

Usage: record.py CHECKOUT OUT.zip [FIRST_PORT [MORE.sql]]
"""
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request

checkout, out = pathlib.Path(sys.argv[1]).resolve(), pathlib.Path(sys.argv[2]).resolve()
port = int(sys.argv[3]) if len(sys.argv) > 3 else 8001
more = pathlib.Path(sys.argv[4]).read_text() if len(sys.argv) > 4 else ""
work = pathlib.Path(tempfile.mkdtemp())
SECONDS = 100
QUERIES = ["anomalies", "region_health", "worst_prefixes", "loss_by_origin"]


def braid(*arguments):
    return subprocess.check_output([checkout / "bin/braid", *arguments], cwd=work, text=True).strip()


def call(path, body=None):
    request = urllib.request.Request(f"http://127.0.0.1:{port}/{path}", body and json.dumps(body).encode())
    request.add_header("Authorization", f"Bearer {token}")
    return urllib.request.urlopen(request, timeout=30)


def send(stream, window, rows):
    batch = {"source": stream, "from": 1000 * window, "until": 1000 * window + 1000, "rows": rows}
    call(f"v1/streams/{stream}/batches", batch).read()


def pings(window):
    return [
        {"ts": 1000 * window + n, "target": f"198.18.{n % 8}.1", "rtt_us": None if (n + window) % 11 == 0 else 20000 + n}
        for n in range(40)
    ]


def routes(window):
    return [{"ts": 1000 * window, "prefix": f"198.18.{window % 8}.0/24", "kind": "announce", "origin_as": window % 5}]


(work / "queries.sql").write_text("".join((checkout / "examples" / name).read_text() for name in ["lanternet.sql", "loss-by-origin.sql"]) + more)
(work / "cluster.key").touch(0o600)
(work / "cluster.key").write_text(braid("keygen") + "\n")
(work / "cluster.yaml").write_text(
    "secret_file: cluster.key\nsql: [queries.sql]\nsites:\n  - name: ams\n    region: europe\n"
    "    streams: [measurements, route_changes]\n    consoles: true\n    nodes:\n"
    + "".join(f'      - {{name: ams-{n}, peer: "127.0.0.1:{port + 3 + n}", http: "127.0.0.1:{port + n}"}}\n' for n in range(3))
)
token = braid("token", "--cluster", "cluster.yaml", "--role", "admin")
nodes = [
    subprocess.Popen(
        [checkout / "bin/braid", "node", "--cluster", "cluster.yaml", "--name", f"ams-{n}", "--data", f"ams-{n}"],
        cwd=work,
        env={**os.environ, "BRAID_JAVA_OPTS": "-Xmx256m"},
        stderr=subprocess.DEVNULL,
    )
    for n in range(3)
]
try:
    subprocess.run(["curl", "-sfo/dev/null", "--retry", "90", "--retry-delay", "1", "--retry-all-errors", f"http://127.0.0.1:{port}/ready"], check=True)
    braid("revoke", "--cluster", "cluster.yaml", "former-colleague")
    first = int(time.time())
    for window in range(first - 3, first + SECONDS):
        time.sleep(max(0, window + 1 - time.time()))
        send("measurements", window, pings(window))
        send("route_changes", window, routes(window) if window < first + 20 else [])
    last = first + SECONDS - 1
    with open(work / "windows.jsonl", "w") as windows:
        for query in QUERIES:
            for line in call(f"v1/queries/{query}/windows?from={first}"):
                if b'"rows"' in line:
                    windows.write(line.decode().removeprefix("data: "))
                    if json.loads(line[6:])["window"] == last:
                        break
    for stream in ["measurements", "route_changes"]:
        (work / f"{stream}.jsonl").write_bytes(call(f"v1/streams/{stream}/batches?from={first - 3}&to={last}").read())
finally:
    for node in nodes:
        node.kill()
        node.wait()
shutil.make_archive(str(out.with_suffix("")), "zip", work)
shutil.rmtree(work)
