#!/usr/bin/env python3
"""Upgrades three real nodes from an earlier release to this checkout, with the mistakes that an operator can make on the way.

Usage: full-stop.py EARLIER_CHECKOUT [FIRST_PORT]
"""
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time
import urllib.request

OLD, NEW = pathlib.Path(sys.argv[1]).resolve(), pathlib.Path(__file__).resolve().parents[2]
port = int(sys.argv[2]) if len(sys.argv) > 2 else 8001
folder = tempfile.TemporaryDirectory()
work, nodes = pathlib.Path(folder.name), {}


def braid(release, *arguments):
    done = subprocess.run([release / "bin/braid", *arguments], cwd=work, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    return done.stdout.strip()


def start(release, n):
    nodes[n] = subprocess.Popen(
        [release / "bin/braid", "node", "--cluster", "cluster.yaml", "--name", f"a-{n}", "--data", f"a-{n}"],
        cwd=work,
        env={**os.environ, "BRAID_JAVA_OPTS": "-Xmx256m"},
        stderr=open(work / f"{n}.log", "w"),
    )


def stop(*numbers):
    for n in numbers:
        nodes[n].kill()
        nodes.pop(n).wait()


def await_ready(*numbers):
    for n in numbers:
        retries = ["--retry", "90", "--retry-delay", "1", "--retry-all-errors"]
        subprocess.run(["curl", "-sfo/dev/null", *retries, f"http://127.0.0.1:{port + n}/ready"], check=True)


def await_line(n, text):
    for _ in range(90):
        for line in (work / f"{n}.log").read_text().splitlines():
            if text in line:
                return print(f"a-{n}:", line)
        time.sleep(1)
    raise AssertionError(f"a-{n} never said: {text}")


def call(n, path, body=None):
    headers = {"Authorization": f"Bearer {token}"}
    request = urllib.request.Request(f"http://127.0.0.1:{port + n}/v1/{path}", body and json.dumps(body).encode(), headers)
    return urllib.request.urlopen(request, timeout=30)


def send(n, rows):
    """Returns how many were saved."""
    call(n, "streams/s/batches", {"source": "probe", "rows": [{"v": v} for v in range(rows)]}).read()
    return rows


def rows_counted(n, first, last):
    windows = []
    for line in call(n, f"queries/q/windows?from={first}"):
        if b'"rows"' in line:
            windows.append(json.loads(line[6:]))
            if windows[-1]["window"] == last:
                assert [event["window"] for event in windows] == list(range(first, last + 1))
                return sum(event["rows"][0]["n"] for event in windows)


def files(n):
    return {path: path.read_bytes() for path in (work / f"a-{n}").rglob("*") if path.is_file()}


(work / "q.sql").write_text("CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;")
(work / "cluster.key").touch(0o600)
(work / "cluster.key").write_text(braid(OLD, "keygen") + "\n")
(work / "cluster.yaml").write_text(
    "secret_file: cluster.key\nsql: [q.sql]\nsites:\n  - name: a\n    region: europe\n    streams: [s]\n    consoles: true\n    nodes:\n"
    + "".join(f'      - {{name: a-{n}, peer: "127.0.0.1:{port + 3 + n}", http: "127.0.0.1:{port + n}"}}\n' for n in range(3))
)
token = braid(OLD, "token", "--cluster", "cluster.yaml", "--role", "admin")
print(braid(NEW, "--version"))
try:
    for n in range(3):
        start(OLD, n)
    await_ready(0, 1, 2)
    first = int(time.time())
    saved = send(0, 5)

    print("One node is upgraded alone.")
    stop(2)
    start(NEW, 2)
    await_line(2, "an older release")
    await_line(0, "a newer release")
    saved += send(0, 7)
    assert subprocess.run(["curl", "-sfo/dev/null", f"http://127.0.0.1:{port + 2}/ready"]).returncode != 0
    status = braid(NEW, "status", "--cluster", "cluster.yaml")
    assert "a newer release" in status or "an older release" in status, status

    print("It is started with the old release again.")
    stop(2)
    before = files(2)
    start(OLD, 2)
    assert nodes.pop(2).wait(90) != 0 and files(2) == before
    print((work / "2.log").read_text().strip())

    print("All are upgraded.")
    stop(0, 1)
    for n in range(3):
        start(NEW, n)
    await_ready(0, 1, 2)
    saved += send(2, 11)
    last = int(time.time()) + 1
    assert [rows_counted(n, first, last) for n in range(3)] == [saved] * 3
    listed = braid(NEW, "nodes", "list", "--cluster", "cluster.yaml")
    print(listed)
    assert listed.count(braid(NEW, "--version").split()[1]) == 3

    print("A token is revoked while a node is down.")
    assert "not confirmed" not in braid(NEW, "revoke", "--cluster", "cluster.yaml", "one")
    stop(2)
    time.sleep(10)
    answer = braid(NEW, "revoke", "--cluster", "cluster.yaml", "two")
    print(answer)
    assert answer.endswith("in touch: a-2")
finally:
    stop(*list(nodes))
