#!/usr/bin/env python3
"""Six senders post batches that take 29 MiB each to a trio with heaps of 384 MiB, on time and late, while two queries and three exports read
them. One node is paused, and another comes back on an empty disk. No node may die, and each acknowledged batch must count once, or be late.
Run it from a checkout's root. JAVA adds options for the nodes."""
import collections, os, sys
from rig import *

own_network()
ROWS, COLUMNS, PATH = 58_000, 63, "/v1/streams/wide/batches"
SQL = f"""CREATE STREAM wide (ts TIMESTAMP NOT NULL, {", ".join(f"c{i} DOUBLE" for i in range(COLUMNS))});
CREATE QUERY counts AS SELECT source, COUNT(*) AS n FROM wide GROUP BY source;
CREATE QUERY least AS SELECT MIN(c0) AS c0 FROM wide;"""


def scenario(c):
    receipts, refusals, stop, exports = {}, collections.Counter(), threading.Event(), []

    def send(sender):
        for number in range(8):
            source, ts = f"s{sender}-{number}", now() + (6000 if number % 2 else -3000)
            rows = ",".join(f'{{"ts":{ts},"c{i % COLUMNS}":{-1e300 if i % 2 else random.random():.4}}}' for i in range(ROWS))
            while not stop.is_set():
                status, reply = c.call(random.choice(c.nodes), PATH, f'{{"source":"{source}","rows":[{rows}]}}', timeout=30)
                if status == 200:
                    receipts[source] = reply
                    break
                refusals[reply["error"][:40] if status else "no answer"] += 1
                time.sleep(0.2)

    def export(node):
        while not stop.is_set():
            exports.append(c.call(node, f"{PATH}?from={now() // 1000 - 5}&to={now() // 1000 - 3}", timeout=20)[0])
            time.sleep(0.5)

    c.watch("ams-1", "counts")
    for sender in range(6):
        spawn(send, sender)
    for node in c.nodes:
        spawn(export, node)
    time.sleep(15)
    c.processes["ams-2"].send_signal(signal.SIGSTOP)
    time.sleep(8)
    c.processes["ams-2"].send_signal(signal.SIGCONT)
    time.sleep(12)
    died = [node for node in c.nodes if c.processes[node].poll() is not None]
    c.kill("ams-3")
    shutil.rmtree("ams-3/data")
    c.start("ams-3")
    time.sleep(25)
    stop.set()
    time.sleep(15)
    died += [node for node in c.nodes if c.processes[node].poll() is not None]
    say(dict(refusals))
    if died:
        verdict(1, f"{sorted(set(died))} died, after {len(receipts)} receipts")
    c.flowing(60)
    windows = c.seen["ams-1", "counts"]
    counted = [(row["source"], row["n"]) for window in windows for row in window["rows"] if row["source"] in receipts]
    expected = [(source, ROWS) for source, receipt in receipts.items() if not receipt["late_windows"]]
    verdict(int(sorted(counted) != sorted(expected)),
                  f"{len(receipts)} receipts, {len(expected)} on time, {len(counted)} counted; {exports.count(200)} of {len(exports)} exports")


cluster = Cluster({"ams": {"nodes": 3, "streams": ["wide"]}}, LANTERNET + SQL)
cluster.java = "-Xmx384m -XX:ActiveProcessorCount=2 " + os.environ.get("JAVA", "")
cluster.run(scenario)
