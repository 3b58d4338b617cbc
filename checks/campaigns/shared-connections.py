#!/usr/bin/env python3
"""shared-connections.py [SEED [SECONDS]]: consoles read several queries on one connection, quickly, slowly or in fits, some from the past. Results are small and large.
Nodes are killed, the site is held up, and a query is dropped. Each query's windows must be right, in order and whole, and each console must reach the end."""
from rig import *

own_network()
SEED, SECONDS = ([int(word) for word in sys.argv[1:]] + [1, 60][len(sys.argv) - 1:])[:2]
FACTORS = {f"q{n}": n + 1 for n in range(10)}
c = Cluster({"ams": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR);\nCREATE QUERY large AS SELECT v, t FROM m;\n"
            + "".join(f"CREATE QUERY {name} AS SELECT {factor} * SUM(v) AS v FROM m;\n" for name, factor in FACTORS.items())).form()
draw, wrong, records, silences = random.Random(SEED), [], [], collections.Counter()
probe = Probe(c, c.nodes, "p", lambda: [{"v": random.randrange(10**6), "t": "x" * 1000} for _ in range(random.choice([0, 1, 1, 100]))])
time.sleep(3)
first = this_window()


def console(r, habit):
    got, ended = {name: [] for name in {*r.sample(list(FACTORS), 6), "q0", *["large"] * (r.random() < 0.7)}}, set()
    records.append((got, ended))
    time.sleep(r.choice([0, 0, SECONDS / 3]))
    while True:
        try:
            reply = c.request(r.choice(c.nodes), "/v1/windows?queries=" + ",".join(f"{name}:{first + len(got[name])}" for name in set(got) - ended), timeout=20)
            heard = {}
            for kind, event in server_events(reply) if reply.status == 200 else []:
                name = event["query"]
                if kind == "end": ended.add(name)
                if kind == "window": got[name].append((event["window"], [row["v"] for row in event["rows"]]))
                if kind == "status" and habit == "quick":
                    silences[(now() - heard.get(name, now())) // 500 / 2] += 1
                    heard[name] = now()
                time.sleep({"quick": 0, "slow": 0.02, "fits": 6 * (r.random() < 0.01)}[habit])
        except (OSError, http.client.HTTPException):
            time.sleep(0.2)
        except ValueError as error:
            wrong.append(f"a bad event: {error}")


for n in range(18):
    spawn(console, random.Random(f"{SEED}/{n}"), ["quick", "slow", "fits"][n % 3])
for turn in range(SECONDS // 12):
    time.sleep(4)
    if turn == 3: c.api("queries/q0", method="DELETE")
    if turn % 2: probe.held = True
    else: c.kill(node := draw.choice(c.nodes))
    time.sleep(4)
    probe.held = turn % 2 == 0 and bool(c.start(node))
    time.sleep(4), c.ready(*c.nodes)
probe.stop()
last, rows = this_window(), counted([probe])
lagging = lambda: [(name, len(its), ended) for got, ended in records for name, its in got.items() if (name not in ended if name == "q0" else len(its) <= last - first)]
if not eventually(lambda: not lagging(), 90): wrong.append(f"these never reached the end: {lagging()[:5]}")
for got, _ in records:
    for name, its in got.items():
        values = lambda w: sorted(row["v"] for row in rows[w])
        wanted = [(w, values(w) if name == "large" else [FACTORS[name] * sum(values(w)) if rows[w] else None]) for w in range(first, first + len(its))]
        wrong += [(name, a[0], b[0]) for a, b in zip(its, wanted) if a != b][:1]
say(sum(len(its) for got, _ in records for its in got.values()), "windows; seconds between a quick console's statuses:", dict(sorted(silences.items())))
conclude(wrong[:10])
