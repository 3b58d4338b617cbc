#!/usr/bin/env python3
"""The tasks of Nexmark's queries 11 and 21 and of Arroyo's test session_window, in Braid's dialect, on generated rows."""
import json, random, re, subprocess, tempfile

T = 1696871600000


def run(columns, select, rows):
    with tempfile.NamedTemporaryFile("w", suffix=".sql") as script:
        print(f"CREATE STREAM s (ts TIMESTAMP NOT NULL, {columns}); CREATE QUERY q AS {select};", file=script, flush=True)
        lines = subprocess.check_output(["bin/braid", "run", script.name, "--input", "s=-", "--to", str(T // 1000 + 400)], text=True,
                                        input="\n".join(map(json.dumps, rows)))
    return sorted(tuple(row.values()) for line in lines.splitlines() for row in json.loads(line)["rows"])


def sessions(gap, rows):
    return run("k BIGINT", f"""SELECT k, window_start, window_end, COUNT(*) FROM SESSION(TABLE s, DESCRIPTOR(ts), DESCRIPTOR(k),
               INTERVAL '{gap}' SECOND, INTERVAL '10' MINUTE) GROUP BY 1, 2, 3""", rows)


# Arroyo's expected output: every tenth tick is of one user, whose session ends 20 s after the last, and each other tick is a session.
assert sessions(20, [dict(ts=T + 200 * i, k=i if i % 10 else 0) for i in range(100)]) == [(0, T, T + 38000, 10)] + [
    (i, T + 200 * i, T + 200 * i + 20000, 1) for i in range(100) if i % 10]

bids = [dict(ts=T + 3 * i, k=int(5000 ** random.random()), url=random.choice(["a=1", "a=1&channel_id=%d&b", "channel_id=%d"]).replace("%d", str(i))) for i in range(100_000)]
ended, active = [], {}
for bid in bids:
    if bid["k"] in active and active[bid["k"]][2] <= bid["ts"]:
        ended.append(active.pop(bid["k"]))
    _, start, _, count = active.get(bid["k"], (0, bid["ts"], 0, 0))
    active[bid["k"]] = (bid["k"], start, bid["ts"] + 10000, count + 1)
assert sessions(10, [dict(ts=bid["ts"], k=bid["k"]) for bid in bids]) == sorted(ended + list(active.values()))

CHANNEL = "(&|^)channel_id=([^&]*)"
assert run("k BIGINT, url VARCHAR", f"SELECT k, REGEXP_EXTRACT(url, '{CHANNEL}', 2) FROM s WHERE REGEXP_MATCHES(url, '{CHANNEL}')", bids) == sorted(
    (bid["k"], found[2]) for bid in bids if (found := re.search(CHANNEL, bid["url"])))
print("all three agree")
