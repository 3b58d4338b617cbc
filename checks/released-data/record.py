#!/usr/bin/env python3
"""Records a small cluster of a release, and what it answered, for ReleasedDataTest.

Usage: record.py CHECKOUT OUT.zip [FIRST_PORT [MORE.sql]]
"""
import concurrent.futures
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
QUERIES = ["anomalies", "region_health", "worst_prefixes", "loss_by_origin", "replaced"]
REPLACED = "CREATE OR REPLACE QUERY replaced AS SELECT COUNT(*) AS %s FROM LATEST(TABLE route_changes, DESCRIPTOR(ts), DESCRIPTOR(prefix))"


def braid(*arguments):
    return subprocess.check_output([checkout / "bin/braid", *arguments], cwd=work, text=True).strip()


def call(path, body=None, headers={}):
    request = urllib.request.Request(f"http://127.0.0.1:{port}/{path}", body and json.dumps(body).encode(), headers)
    request.add_header("Authorization", f"Bearer {token}")
    return urllib.request.urlopen(request, timeout=30)


def apply(sql, *options):
    (work / "change.sql").write_text(sql)
    braid("query", "create", "--cluster", "cluster.yaml", *options, "change.sql")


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


def events(second, window):
    """What a cluster has besides batches on time."""
    if second == 5:
        apply("ALTER STREAM measurements SET (retention = '30 d')", "--streams")
        apply("CREATE QUERY kept WITH (retention = '30 d') AS SELECT COUNT(*) AS n FROM measurements")
        apply("CREATE TABLE owners (prefix CIDR, customer VARCHAR NOT NULL, PRIMARY KEY (prefix))")
    if second == 50:
        apply("INSERT INTO owners VALUES ('198.18.1.0/24', 'Aurora'), ('198.18.2.0/24', 'Borealis'), ('198.18.3.0/24', 'Cirrus')")
        apply("DELETE FROM owners WHERE customer = 'Borealis'")
    if second == 30:
        apply("ALTER STREAM measurements ADD COLUMN ttl BIGINT", "--streams")
    if second == 45:
        apply(REPLACED % "new_name")
    if second in (25, 60, 90):
        late = {"source": f"straggler-{second}", "from": 1000 * (window - 15), "until": 1000 * (window - 14), "last": True}
        call("v1/streams/measurements/batches", {**late, "rows": pings(window - 15)[:3]}).read()
        row = {"target": "198.18.1.1", "rtt_us": 30000 + second, "ttl": 64}
        call("v1/streams/measurements/batches", {"source": "unstamped", "rows": [row]}, {"Idempotency-Key": f"k{second}"}).read()
        call("v1/streams/measurements/batches", {"source": "late-one-off", "rows": [{**row, "ts": 1000 * (window - 15)}]}).read()


changes, pool = [], concurrent.futures.ThreadPoolExecutor()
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
    apply(REPLACED % "old_name")
    first = int(time.time())
    for window in range(first - 3, first + SECONDS):
        time.sleep(max(0, window + 1 - time.time()))
        send("measurements", window, pings(window))
        send("route_changes", window, routes(window) if window < first + 20 else [])
        changes.append(pool.submit(events, window - first, window))
    for change in changes:
        change.result()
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
