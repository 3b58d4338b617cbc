#!/usr/bin/env python3
"""recovered-catalog.py [SEED]: a majority of the catalog's members, one at each site, go for good, and `catalog recover` names others.
Probes and INSERTs go on throughout. Tables, kept results and raw rows must hold all that was acknowledged, also after a restart of every node."""
from rig import *

draw = random.Random(int((sys.argv + ["1"])[1]))
c = Cluster({"ams": 3, "lon": 3, "fra": 3}, """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL) WITH (retention = '30 d');
CREATE TABLE owners (k BIGINT, PRIMARY KEY (k));
CREATE QUERY kept WITH (retention = '30 d') AS SELECT COUNT(*) AS n FROM m;
CREATE QUERY known AS SELECT COUNT(*) AS n FROM LATEST(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(k));
CREATE VIEW most AS SELECT THIS_SECOND() AS ts, k, COUNT(*) AS v FROM m GROUP BY k;
CREATE QUERY summed AS SELECT COUNT(*) AS n FROM LATEST(TABLE most, DESCRIPTOR(ts), DESCRIPTOR(k));
CREATE QUERY owned AS SELECT COUNT(*) AS n FROM owners;""", retention="60s").form()
keys, inserted, stopping, wrong = iter(range(10**9)), set(), False, []
probes = [Probe(c, c.names(site), site, lambda: [{"k": next(keys)}]) for site in c.at]


def insert():
    while not stopping:
        if c.api("sql", f"INSERT INTO owners VALUES ({len(inserted)})", seconds=5)[0] == 200:
            inserted.add(len(inserted))
        time.sleep(0.3)


def check(when):
    rows = sum(len(batch["rows"]) for p in probes for batch, status, _ in p.sent if status == 200)
    on_time = sum(map(len, counted(probes).values()))
    for node in draw.sample(list(c.processes), 3):
        for text, wanted in ("count(*) AS n FROM m", rows), ("sum(n) AS n FROM kept", on_time), ("count(*) AS n FROM owners", len(inserted)):
            status, page = c.api("select", "SELECT " + text, seconds=15, at=node)
            if status != 200 or page["rows"] != [{"n": wanted}]:
                wrong.append((when, node, text, wanted, status, page))
        window = this_window()
        for query, wanted in ("known", rows), ("known_too", rows), ("summed", rows), ("owned", len(inserted)):
            event = c.windows_in_time(node, query, window, window, 15).get(window)
            if not event or event["rows"] != [{"n": wanted}]:
                wrong.append((when, node, query, wanted, event))
    say(when, rows, "rows,", len(inserted), "inserts", wrong)


inserter = spawn(insert)
time.sleep(80)
members = c.must("status")["members"]
dead = [draw.choice([m for m in members if m in c.names(site)]) for site in c.at]
say("of", members, "these go:", dead)
c.kill(*dead)
time.sleep(draw.choice([15, 80]))
need(c.command("catalog", "recover", *draw.sample(list(c.processes), 3), "--force").returncode == 0, "the recovery was refused")
c.must("sql", "CREATE QUERY known_too AS SELECT COUNT(*) AS n FROM LATEST(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(k)) WHERE k >= 0;")
time.sleep(75)
stopping = True
inserter.join()
for probe in probes:
    probe.stop()
time.sleep(5)
check("after the recovery")
living = list(c.processes)
c.stop()
c.form(*living)
time.sleep(15)
check("after the restart")
c.command("status")
conclude(wrong)
