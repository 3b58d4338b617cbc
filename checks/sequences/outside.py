#!/usr/bin/env python3
"""Checks outside_tasks.py on fresh rows against DuckDB, through `braid run`. With --cluster, those that last under a minute run on six nodes at two
sites instead, and one is killed. Other arguments name tasks. Run it from a checkout's root."""
import collections
from outside_tasks import *
from rig import *
from rig.servers import java_home

SHORT = {**NEXMARK_STREAMS, **TICK_STREAMS}, {**NEXMARK, **ARROYO_SHORT}, 52
NAMED = [word for word in sys.argv[1:] if word != "--cluster"]
failed = []
braid("--version")
engine = subprocess.Popen([java_home() + "/bin/java", "--enable-native-access=ALL-UNNAMED", "-cp", HOME + "/build/lib/*", sys.path[0] + "/Duck.java"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def duck(sql):
    print(json.dumps("SET threads = 3;" + sql), file=engine.stdin, flush=True)
    rows = json.loads(engine.stdout.readline())
    return unclear(rows) if isinstance(rows, str) else rows


def generate(streams, first, seconds):
    duck(f"CREATE OR REPLACE MACRO skewed(n) AS floor(pow(n + 1, random()))::BIGINT - 1; CREATE OR REPLACE TABLE seconds AS FROM range({first}, {first + seconds}) t(w)")
    for name, (_, rows) in streams.items():
        duck(f"CREATE OR REPLACE TABLE {name} AS SELECT ts // 1000 AS w, * FROM ({rows.replace('$T', str(1000 * first))})")


def declared(streams):
    return "".join(f"CREATE STREAM {name} (ts TIMESTAMP NOT NULL, {columns});\n" for name, (columns, _) in streams.items())


def counted(rows):
    return collections.Counter(tuple(float("%.12g" % value) if isinstance(value, float) else value for value in row) for row in rows)


def judge(name, windows, reference):
    got = counted((window["window"], *row.values()) for window in windows for row in window["rows"])
    right = counted(duck(f"FROM ({reference}) t(w) WHERE w IN (FROM seconds)"))
    if got == right and right: print(name, "agrees in", right.total(), "rows", flush=True)
    else: fail(name, f"lacks {list(right - got)[:2]}, and should not have {list(got - right)[:2]}")


def fail(name, words):
    failed.append(name)
    print(name, "FAILS:", words, flush=True)


def on_files(streams, tasks, seconds):
    first = 1_800_000_000
    generate(streams, first, seconds)
    with tempfile.TemporaryDirectory() as work:
        for name in streams: duck(f"COPY (SELECT * EXCLUDE w FROM {name}) TO '{work}/{name}' (FORMAT json)")
        for name, (select, reference) in tasks.items():
            if NAMED and name not in NAMED: continue
            open(work + "/q.sql", "w").write(f"{declared(streams)} CREATE QUERY q AS {select};")
            run = subprocess.run([HOME + "/bin/braid", "run", "q.sql", "--skip-empty", f"--from={first}", f"--to={first + seconds - 1}",
                                  *(f"--input={stream}={stream}" for stream in streams)], cwd=work, capture_output=True, text=True)
            if name in REFUSED and REFUSED[name] in run.stderr: print(name, "is refused:", run.stderr.strip())
            elif run.returncode: fail(name, run.stderr.strip())
            else: judge(name, map(json.loads, run.stdout.splitlines()), reference)


def on_nodes(c):
    streams, tasks, seconds = SHORT
    tasks = {name: task for name, task in tasks.items() if name not in REFUSED}
    for name, (select, _) in tasks.items():
        status, reply = c.call("ams-1", "/v1/sql", f"CREATE QUERY {name} AS {select}", 90)
        if status != 200: fail(name, reply)
    first = now() // 1000 + 15
    generate(streams, first, seconds)

    def send(stream, site, rows):
        for second in range(first - 5, first + seconds):
            time.sleep(max(0, second - 2 - time.time()))
            batch = {"source": stream + site, "from": 1000 * second, "until": 1000 * second + 1000, "last": second == first + seconds - 1,
                     "rows": [row for row in rows if row["ts"] // 1000 == second]}
            eventually(lambda: c.call(random.choice(c.at[site]), f"/v1/streams/{stream}/batches", batch)[0] == 200, 30)

    for stream in streams:
        rows = [json.loads(row) for row, in duck(f"SELECT to_json(r)::TEXT FROM (SELECT * EXCLUDE w FROM {stream}) r")]
        for half, site in enumerate(c.at): spawn(send, stream, site, rows[half::2])
    time.sleep(first + 20 - time.time())
    c.kill("nyc-2"); c.start("nyc-2")
    for name, (_, reference) in tasks.items():
        if name in failed: continue
        c.watch("ams-3", name, first)
        eventually(lambda: len(c.seen["ams-3", name]) >= seconds, 200)
        judge(name, c.seen["ams-3", name][:seconds], reference)
        c.call("ams-1", "/v1/queries/" + name, method="DELETE")
    verdict(int(bool(failed)), f"{len(tasks) - len(failed)} of {len(tasks)} agree")


if "--cluster" in sys.argv:
    Cluster({"ams": 3, "nyc": 3}, declared(SHORT[0]), places=PLACES, heap="1g", jit=True).run(on_nodes)
on_files(*SHORT)
on_files(RIDE_STREAMS, ARROYO_LONG, 10 * 3600)
on_files(RIDE_STREAMS, ARROYO_MONTH, MONTH)
conclude(failed)
