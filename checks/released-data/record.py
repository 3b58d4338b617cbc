#!/usr/bin/env python3
"""Records a small cluster of a release, and what it answered, for ReleasedDataTest.

Usage: record.py CHECKOUT OUT.zip [FIRST_PORT [MORE.sql]] [--sites]

--sites adds a second ingesting site, which is suspended, resumed and suspended again, and a third with one node.
"""
import concurrent.futures
import json
import os
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request

several_sites = "--sites" in sys.argv
if several_sites:
    sys.argv.remove("--sites")
checkout, out = pathlib.Path(sys.argv[1]).resolve(), pathlib.Path(sys.argv[2]).resolve()
port = int(sys.argv[3]) if len(sys.argv) > 3 else 8001
more = pathlib.Path(sys.argv[4]).read_text() if len(sys.argv) > 4 else ""
work = pathlib.Path(tempfile.mkdtemp())
SECONDS = 100
QUERIES = ["anomalies", "region_health", "worst_prefixes", "loss_by_origin", "replaced", *re.findall(r"CREATE QUERY (\w+)", more)]
SITES = {"ams": 3, "fra": 3, "lon": 1} if several_sites else {"ams": 3}
NODES = [f"{site}-{n}" for site, count in SITES.items() for n in range(count)]
QUESTIONS = [
    "SELECT sum(n) AS n FROM kept WHERE window_time BETWEEN to_timestamp({first} + 10) AND to_timestamp({last} - 5)",
    "SELECT site, late, count(*) AS n, count(ttl) AS ttls FROM measurements WHERE ts < to_timestamp({last} - 5) GROUP BY 1, 2 ORDER BY 1, 2",
]
REPLACED = "CREATE OR REPLACE QUERY replaced AS SELECT COUNT(*) AS %s FROM LATEST(TABLE route_changes, DESCRIPTOR(ts), DESCRIPTOR(prefix))"


def braid(*arguments):
    return subprocess.check_output([checkout / "bin/braid", *arguments], cwd=work, text=True).strip()


def call(path, body=None, headers={}, node="ams-0"):
    request = urllib.request.Request(f"http://127.0.0.1:{port + NODES.index(node)}/{path}", body and json.dumps(body).encode(), headers)
    request.add_header("Authorization", f"Bearer {token}")
    return urllib.request.urlopen(request, timeout=30)


def apply(sql, *options):
    with tempfile.NamedTemporaryFile("w", suffix=".sql") as script:
        print(sql, file=script, flush=True)
        braid("query", "create", "--cluster", "cluster.yaml", *options, script.name)


def send(stream, window, rows, node="ams-0"):
    batch = {"source": stream if node == "ams-0" else "far", "from": 1000 * window, "until": 1000 * window + 1000, "rows": rows}
    call(f"v1/streams/{stream}/batches", batch, node=node).read()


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
    if second == 12:
        apply("CREATE TABLE rules (id BIGINT, customer VARCHAR NOT NULL, most BIGINT, PRIMARY KEY (id)) WITH (tenant_column = 'customer', tenant_access = 'read')")
        apply("CREATE TABLE notes (customer VARCHAR, id BIGINT, note VARCHAR, PRIMARY KEY (customer, id)) WITH (tenant_column = 'customer')")
        apply("INSERT INTO rules VALUES (1, 'Aurora', 10), (2, 'Borealis', 20), (3, 'Aurora', 30); INSERT INTO notes VALUES ('Aurora', 1, 'a')")
        apply("CREATE QUERY ruled WITH (tenant_column = 'customer') AS SELECT customer, SUM(most) AS most FROM rules, (SELECT COUNT(*) AS n FROM pings) GROUP BY customer")
        apply("CREATE QUERY patient WITH (allowed_lateness = '20 s') AS SELECT COUNT(*) AS n FROM measurements")
    if second == 70:
        apply("INSERT INTO rules VALUES (2, 'Borealis', 25); DELETE FROM rules WHERE id = 3")
    if several_sites and second in (20, 40, 80):
        print(braid("site", "resume" if second == 40 else "suspend", "--cluster", "cluster.yaml", "fra"))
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
ROLES = {"ams": "    streams: [measurements, route_changes]\n    consoles: true\n", "fra": "    streams: [measurements]\n", "lon": ""}
(work / "cluster.yaml").write_text(
    "secret_file: cluster.key\nsql: [queries.sql]\nsites:\n"
    + "".join(
        f"  - name: {site}\n    region: europe\n{ROLES[site]}    nodes:\n"
        + "".join(
            f'      - {{name: {node}, peer: "127.0.0.1:{port + len(NODES) + n}", http: "127.0.0.1:{port + n}"}}\n'
            for n, node in enumerate(NODES)
            if node.startswith(site)
        )
        for site in SITES
    )
)
token = braid("token", "--cluster", "cluster.yaml", "--role", "admin")
nodes = [
    subprocess.Popen(
        [checkout / "bin/braid", "node", "--cluster", "cluster.yaml", "--name", node, "--data", node],
        cwd=work,
        env={**os.environ, "BRAID_JAVA_OPTS": "-Xmx256m"},
        stderr=subprocess.DEVNULL,
    )
    for node in NODES
]
try:
    for n in range(len(NODES)):
        subprocess.run(["curl", "-sfo/dev/null", "--retry", "90", "--retry-delay", "1", "--retry-all-errors", f"http://127.0.0.1:{port + n}/ready"], check=True)
    braid("revoke", "--cluster", "cluster.yaml", "former-colleague")
    apply(REPLACED % "old_name")
    first = int(time.time())
    for window in range(first - 3, first + SECONDS):
        time.sleep(max(0, window + 1 - time.time()))
        send("measurements", window, pings(window))
        send("route_changes", window, routes(window) if window < first + 20 else [])
        if several_sites:
            send("measurements", window, pings(window)[:7], "fra-0")
        changes.append(pool.submit(events, window - first, window))
    for change in changes:
        change.result()
    last = first + SECONDS - 1
    with open(work / "windows.jsonl", "w") as windows:
        for query, start, end in [("ruled", last - 60, last), ("patient", last - 70, last - 20)] + [(query, first, last) for query in QUERIES]:
            for line in call(f"v1/queries/{query}/windows?from={start}"):
                if b'"rows"' in line:
                    windows.write(line.decode().removeprefix("data: "))
                    if json.loads(line[6:])["window"] == end:
                        break
    for stream in ["measurements", "route_changes"]:
        (work / f"{stream}.jsonl").write_bytes(call(f"v1/streams/{stream}/batches?from={first - 3}&to={last}").read())
    if several_sites:
        (work / "fra.jsonl").write_bytes(call(f"v1/streams/measurements/batches?from={first - 3}&to={last}", node="fra-0").read())
    questions = [question.format(first=first, last=last) for question in QUESTIONS]
    answers = [{"question": sql, "answer": braid("sql", "--cluster", "cluster.yaml", sql)} for sql in questions]
    (work / "answers.json").write_text(json.dumps(answers))
finally:
    for node in nodes:
        node.kill()
        node.wait()
shutil.make_archive(str(out.with_suffix("")), "zip", work)
shutil.rmtree(work)
