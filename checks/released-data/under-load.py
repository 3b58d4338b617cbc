#!/usr/bin/env python3
"""Upgrades six nodes while probes send, and kills two in the middle of the step. Every window must then equal the receipts, and be what consoles had.

Usage: checks/released-data/under-load.py, with the earlier release's built checkout in RELEASE_0_6, or in UPGRADE_FROM."""
from rig import *

SQL = """CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT);
CREATE VIEW sums AS SELECT MAX(ts) AS ts, k, COUNT(*) AS n FROM s GROUP BY k;
CREATE QUERY each_second AS SELECT COUNT(*) AS n FROM s;
CREATE QUERY each_minute AS SELECT COUNT(*) AS n FROM HOP(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND);
CREATE QUERY of_rows AS SELECT COUNT(*) AS n FROM LATEST(TABLE s, DESCRIPTOR(ts), DESCRIPTOR(k));
CREATE QUERY of_sums AS SELECT COUNT(*) AS n FROM LATEST(TABLE sums, DESCRIPTOR(ts), DESCRIPTOR(k));"""
QUERIES = ["each_second", "each_minute", "of_rows", "of_sums"]

c = Cluster({"a": 3, "b": 3}, SQL)
c.home = need(os.environ.get("UPGRADE_FROM") or os.environ.get("RELEASE_0_6"), "RELEASE_0_6 must name a built checkout of 0.6")
c.form()
first = this_window()
consoles = {query: c.watch("a-1", query, first) for query in QUERIES}
rows = lambda: [{"k": random.randrange(10**6)} for _ in range(200)]
probes = [Probe(c, c.at[site], f"{site}-{n}", rows, "s") for site in c.at for n in range(3)]
time.sleep(75)
for node in c.nodes:
    checked = braid("check-data", c.data(node))
    say(node, "while it runs:", checked.stdout.strip())
    need(checked.returncode == 0 and "format 5" not in text_of(c.data(node) + "/owner"), "the check failed: " + checked.stderr)
c.kill(*c.nodes)
stopped = this_window()
had = {query: list(console.windows) for query, console in consoles.items()}
c.home = HOME


def kill_when(node, happens):
    c.start(node)
    end = time.time() + 60
    while not happens(c.data(node)):
        need(time.time() < end, node + " never got there")
    c.kill(node)
    left = [os.path.relpath(path, c.data(node)) for path in glob.glob(c.data(node) + "/**/*upgrade*", recursive=True)]
    say(node, "was killed with", repr(text_of(c.data(node) + "/owner").split(",")[1].strip()), "and", left)
    need(left, "the kill came after the step")


kill_when("a-1", lambda data: os.path.exists(data + "/upgrade"))
mark = text_of(c.data("b-1") + "/owner")
kill_when("b-1", lambda data: text_of(data + "/owner") != mark)
c.form()
say("the nodes were away for", this_window() - stopped, "s", *c.logged("Upgrade -")[:6])
time.sleep(30)
last = this_window() - 3

on_time, keys = collections.Counter(), collections.defaultdict(set)
wrong = [f"a batch got {status}" for probe in probes for _, status, _ in probe.sent if status != 200]
for batch, status, receipt in [sent for probe in probes for sent in list(probe.sent)]:
    need(status != 200 or not receipt["late_windows"], "a batch was late, and the reference doesn't follow those")
    for row in batch["rows"]:
        on_time[row["ts"] // 1000] += 1
        keys[row["ts"] // 1000].add(row["k"])
seen, expected = set(), {query: {} for query in QUERIES}
for window in range(first, last + 1):
    expected["each_second"][window] = on_time[window]
    expected["each_minute"][window] = sum(on_time[earlier] for earlier in range(window - 59, window + 1))
    expected["of_rows"][window] = expected["of_sums"][window] = len(seen)
    seen |= keys[window]
for query in QUERIES:
    need(len(had[query]) > 60, "the console had too few windows")
    for node in ("a-1", "b-1", "b-3"):
        events = c.windows(node, query, first, last)
        wrong += [f"{query} at {node}: {events.get(window)}, not {n}" for window, n in expected[query].items()
                  if events.get(window, {}).get("rows") != [{"n": n}]]
        wrong += [f"{query} at {node} changed {event}" for event in had[query] if events[event["window"]]["rows"] != event["rows"]]
say(last - first + 1, "windows of each query, over", sum(on_time.values()), "rows;", c.problems())
conclude(wrong[:5])
