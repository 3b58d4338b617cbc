#!/usr/bin/env python3
"""Odd values of every type: `braid export` (two overlapping files and a node's own) with `braid run`, against the cluster."""
import random
from rig import *
COLS = 'b BIGINT, d DOUBLE, m DECIMAL(18, 9), z DECIMAL(18,0), f BOOLEAN, t VARCHAR, w TIMESTAMP, i INET, c CIDR, "é x" VARCHAR NOT NULL'
SQL = f"CREATE STREAM s (ts TIMESTAMP NOT NULL, {COLS});\nCREATE QUERY q AS SELECT source, ts, b, d, CAST(d AS VARCHAR) AS dt, m, z, f, t, w, i, c FROM s;\n"
V = {"b": ["0", "-9223372036854775808", "9223372036854775807"], "d": ["-0.0", "0.0", "1e308", "4.9e-324", "1e7", "1e-7", "0.1", "100", "1.0E22", "-1e-320"],
     "m": ["0", "0.000000001", "0.00000001", "-999999999.999999999", "1e-7", "100"], "z": ["0", "999999999999999999", "1000"], "f": ["true", "false"],
     "t": ['""', '"\\u0000"', '"\\ud83d\\ude00"', '"a\\nb\\u2028"', '"\\ufffd"', '"\\uffff"'], "w": ["0", "-1", "1799331858000", "253402300799999", '"2027-01-01T00:00:00Z"', "9223372036854775807"],
     "i": ['"::ffff:1.2.3.4"', '"::"', '"1.2.3.4"', '"::1.2.3.4"'], "c": ['"::/0"', '"0.0.0.0/0"', '"::ffff:1.2.3.0/120"']}
def test(c):
    c.form(); N = list(c.ports); extra = False
    def row(ts): return "{" + ",".join(([f'"ts":{ts}'] if ts else []) + [f'"{k}":{random.choice(v + ["null"])}' for k, v in V.items()] + ['"é x":"y"'] + ['"n":5'] * (extra and random.random() < .5)) + "}"
    first = now() // 1000 + 1; t = first * 1000; errors = set()
    def traffic(k):
        nonlocal t
        for _ in range(k):
            rows = [row(t + random.randrange(3000)) for _ in range(12)]
            for body, h in ((f'{{"source":"p{t}","last":true,"from":{t},"until":{t + 3000},"rows":[{",".join(rows + rows[:3])}]}}', {}),
                     (f'{{"source":"o","rows":[{row(t + 2000)},{row(t + 900)},{row(0)}]}}', {}), (f'{{"source":"k","rows":[{row(0)},{row(t + 2500)}]}}', {"Idempotency-Key": str(t)})):
                s, r = c.send(N, body.encode(), headers=h)
                errors.update([str(r)] if s != 200 else [str(x)[12:90] for x in r.get("rejected", [])])
            t += 3000; time.sleep(max(0, (t - 600 - now()) / 1000))
    traffic(4); time.sleep(0)
    def ex(name, a, b, *more):
        r = c.braid("export", "s", name, "--from", str(a), "--to", str(b), *more); say(name, r.returncode, r.stdout.strip(), r.stderr[-300:])
    ex("a.jsonl", first, first + 7)
    open(WORK + "/own.jsonl", "w").write(c.call("a-1", f"/v1/streams/s/batches?from={first + 3}&to={first + 5}")[1])
    alter = "ALTER STREAM s ADD COLUMN n BIGINT;"
    open(WORK + "/alter.sql", "w").write(alter); say(c.call("a-1", "/v1/sql", alter), c.braid("query", "create", "alter.sql"))
    extra = True; t = max(t, now()); traffic(2); time.sleep(3); last = t // 1000 - 1
    ex("b.jsonl.gz", first + 4, last); ex("c.jsonl", first, last, "--only", "f=true"); ex("all.jsonl", first, last)
    say(errors); got = c.windows_in_time("a-1", "q", first, last); bad = []
    for files in (["all.jsonl"], ["c.jsonl", "a.jsonl", "b.jsonl.gz"], ["all.jsonl", "@own.jsonl"]):
        r = c.braid("run", "q.sql", "alter.sql", "--from", str(first), "--to", str(last), *[x for f in files for x in ("--input", "s@europe/a=" + f[1:] if f[0] == "@" else "s=" + f)])
        mine = {e["window"]: e["rows"] for e in map(json.loads, r.stdout.split("\n")[:-1])}
        differ = [w for w in got if json.dumps(mine.get(w)) != json.dumps(got[w]["rows"])]
        say(files, r.returncode, r.stderr[-300:], len(got), "differ", len(differ), sum(map(len, mine.values())), sum(len(e["rows"]) for e in got.values()))
        for w in differ[:2]:
            a, b = set(map(json.dumps, mine.get(w, []))), set(map(json.dumps, got[w]["rows"])); say("run", sorted(a - b)[:1], "cluster", sorted(b - a)[:1])
        bad += differ
    (bug if bad else fine)(f"{len(bad)} differ")
test(Cluster({"a": 3}, SQL, jit=True, patience=6))
