#!/usr/bin/env python3
"""What a late batch costs a trio, beside one that is on time. Run it from the root of the checkout to measure; it needs ../shared for its rig."""
import sys
sys.path.insert(0, "../shared/faults/audit")
from rig import *

SENDERS, SECONDS = 8, 8


def cpu_seconds(c):
    return sum(sum(map(int, open(f"/proc/{process.pid}/stat").read().rsplit(")")[1].split()[11:13])) for process in c.processes.values()) / 100


def send(c, name, node, rows, lag_millis, times):
    connection, end, until = http.client.HTTPConnection(*c.address[node]), time.time() + SECONDS, 0
    body = ",".join('{"ts":T,"v":%d}' % random.randrange(10 ** 6) for _ in range(rows))
    while time.time() < end:
        start = until or now() - lag_millis
        until, began = max(start + 1, now() - lag_millis), time.time()
        connection.request("POST", "/v1/streams/s/batches", '{"source":"%s","from":%d,"until":%d,"rows":[%s]}' % (name, start, until, body.replace("T", str(start))),
                           {"Authorization": "Bearer " + c.token})
        need(bool(json.load(connection.getresponse())["late_windows"]) == (lag_millis > 0), "a wrong receipt")
        times.append(time.time() - began)
        time.sleep(max(0, began + 0.04 - time.time()))
    connection.request("POST", "/v1/streams/s/batches", json.dumps({"source": name, "from": until, "until": until + 1, "last": True, "rows": []}),
                       {"Authorization": "Bearer " + c.token})
    connection.getresponse().read()


def test(c):
    for turn, (rows, lag_millis) in enumerate([(1000, 60_000), (25, -2000), (25, -2000), (25, 60_000), (1000, -2000), (1000, 60_000)]):
        before, times = cpu_seconds(c), []
        for thread in [spawn(send, c, f"p{turn}-{i}", c.at["a"][i % 3], rows, lag_millis, times) for i in range(SENDERS)]:
            thread.join()
        if turn >= 2:
            print(f"{rows:4} rows, {'late' if lag_millis > 0 else 'on time'}: median receipt {1000 * sorted(times)[len(times) // 2]:.1f} ms,",
                  f"{1000 * (cpu_seconds(c) - before) / len(times):.2f} ms of CPU a batch, {len(times)} batches")
    raise Verdict(0, "measured")


Cluster({"a": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;").run(test)
