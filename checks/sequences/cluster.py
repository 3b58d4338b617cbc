#!/usr/bin/env python3
"""Runs queries.py on six real nodes through kills, an empty disk, replacements and splits. Every window of two consoles, and of
`braid run` over the same batches, must equal DuckDB's. Run it from a checkout's root, with the package duckdb."""
import os, sys
import duckdb
from queries import *
from rig import *


def ping():
    return {"target": f"10.0.{int(random.paretovariate(0.6)) % 60}.1", "rtt_us": random.choice([None, *random.sample(range(1000, 300000), 3)])}


def route():
    path = random.choices([174, 3356, 1174, 64500], k=4)
    return {"prefix": f"10.0.{random.randrange(60)}.0/24", "kind": "announce", "origin_as": random.randrange(10**5), "as_path": " ".join(map(str, path))}


def split(c, slices):
    for name in ("jitter", "outages", "by_origin"):
        replies = [c.call("nyc-1", "/v1/slices/" + name, {"stage": stage, "slices": slices}, method="PUT") for stage in range(1, 4)]
        need(any(status == 200 for status, _ in replies), str(replies))


def restart(c, nodes, empty=False):
    for node in nodes:
        c.kill(node)
        if empty:
            shutil.rmtree(node)
    time.sleep(4)
    for node in nodes:
        c.start(node)
    need(c.ready(*nodes), f"{nodes} are not back")
    time.sleep(8)


def add_late_routes(duck, batches):
    rows = [{**row, "late": (late := row["ts"] // 1000 in batch["late_windows"]), "came": batch["arrived"] if late else row["ts"] // 1000}
            for batch in batches for row in batch["rows"]]
    duck.sql("CREATE TABLE late (ts DOUBLE, prefix VARCHAR, origin_as BIGINT)")
    for row in filter(lambda row: row["late"], rows):
        rivals = [other for other in rows if other["prefix"] == row["prefix"] and other["came"] <= row["came"]]
        if row is min(rivals, key=lambda other: (-other["ts"], other["origin_as"])):
            duck.execute("INSERT INTO late VALUES (?, ?, ?)", [row["came"] * 1000 + 999.5, row["prefix"], row["origin_as"]])


def scenario(c):
    for name in QUERIES:
        for node in ("ams-1", "nyc-3"):
            c.watch(node, name)
    time.sleep(2)
    for site in c.at:
        c.probe(site, 40, make_row=ping)
        c.probe(site, 40, make_row=ping)
        c.probe(site, 3, "route_changes", route)
    time.sleep(10)
    split(c, 3)
    time.sleep(6)
    restart(c, ["ams-2", "nyc-2"])
    say(c.braid("query", "explain", "outages").stdout)
    for name in ("jitter", "outages", "by_origin"):
        reply = c.call("ams-3", "/v1/sql", f"CREATE OR REPLACE QUERY {name} AS {QUERIES[name][0]} LIMIT 9")
        need(reply[0] == 200, str(reply))
    restart(c, ["ams-1"], empty=True)
    split(c, 2)
    restart(c, c.nodes)
    need(c.flowing(90), str(c.behind()))
    seen = {key: list(events) for key, events in c.seen.items()}
    c.quiet.update(c.at)
    time.sleep(3)

    duck = duckdb.connect()
    for table, stream, extra in (("m", "measurements", ", regexp_replace(target, '1$', '0/24') AS prefix"), ("r", "route_changes", "")):
        with open(stream + ".jsonl", "w") as file:
            for _, batch, _, reply in c.receipts:
                for row in batch["rows"] if stream in batch["source"] else ():
                    if row["ts"] // 1000 not in reply["late_windows"]:
                        print(json.dumps({**row, "source": batch["source"]}), file=file)
        duck.sql(f"CREATE TABLE {table} AS SELECT * {extra} FROM '{stream}.jsonl'")
    span = f"from={seen['nyc-3', 'plain'][0]['window']}&to={max(events[-1]['window'] for events in seen.values())}"
    export = "".join(c.request(nodes[2], "/v1/streams/route_changes/batches?" + span).read().decode() for nodes in c.at.values())
    open("export.jsonl", "w").write(export)
    add_late_routes(duck, map(json.loads, export.splitlines()))
    inputs = ["--input", "measurements=measurements.jsonl", "--input", "route_changes=export.jsonl", "--to", span.split("=")[-1]]
    offline = [json.loads(line) for line in c.braid("run", HOME + "/examples/lanternet.sql", "q.sql", *inputs).stdout.splitlines()]
    seen.update({("braid run", name): [event for event in offline if event["query"] == name] for name in QUERIES})
    for (reader, name), events in seen.items():
        numbers = [event["window"] for event in need(events, f"{reader} has no {name}")]
        if mistakes := wrong(events, expected(duck, name)):
            verdict(1, f"{reader} has {len(mistakes)} wrong windows of {name}: {mistakes[0]}")
        if numbers != list(range(numbers[0], numbers[-1] + 1)):
            verdict(1, f"{reader} has a gap in {name}")
    promised = {}
    for _, batch, _, reply in c.receipts:
        first = promised.setdefault(batch["source"], reply["open_from"] // 1000)
        if any(window >= first for window in reply["late_windows"]):
            verdict(1, f"{batch['source']} was promised windows from {first} on, and got {reply}")
    need(not any(reply["late_windows"] for *_, reply in c.receipts[12:]), "a batch was late")
    verdict(0, f"{sum(map(len, seen.values()))} windows equal DuckDB's")


Cluster({"ams": 3, "nyc": 3}, LANTERNET + SCRIPT, places=PLACES).run(scenario)
