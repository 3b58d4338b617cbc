#!/usr/bin/env python3
"""used-upgrade.py RELEASE [small] [early] [rough]: a cluster runs many kinds of query in the built checkout RELEASE until their first input has expired, and is upgraded.

It has late rows, tenants, kept results, raw rows, a replacement under way and, unless `small`, a suspended site. Old windows and history must stay as
they were. New windows must agree with the receipts, also after the site resumes, each query gets a twin and is replaced, and a disk is emptied.
`early` suspends the site for longer than the retention. `rough` upgrades with a lent seat and changes that wait for a dead site."""
import itertools
from rig.asking import *
from rig.layout import members
from rig.customers import token_of, rows_in_events

own_network()
SMALL, SUMS, wrong = "small" in sys.argv, "SELECT COUNT(*) AS n, SUM(k) AS s FROM ", []
latest = lambda view, key="k": f"{SUMS}LATEST(TABLE {view}, DESCRIPTOR(ts), DESCRIPTOR({key}))"
hop = lambda view, size: f"{SUMS}HOP(TABLE {view}, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL {size}) GROUP BY window_start, window_end"
TEXTS = {"plain": SUMS + "m", "tab": latest("bare"), "long_tab": latest("wordy"), "summed": latest("sums"), "long_summed": latest("wordy_sums"),
         "ranked": latest("ranks"), "regional": latest("by_region", "region, k"), "united": latest("halves"),
         "europe": latest("placed", "region, k") + " WHERE region = 'europe'", "europe_summed": latest("placed_sums", "region, k") + " WHERE region = 'europe'",
         "hours": hop("bare", "'2' HOUR"), "long_hours": hop("wordy", "'2' HOUR"), "summed_hours": hop("wordy_sums", "'2' HOUR"), "waiting": latest("wordy")}
OPTIONS = {"plain": " WITH (retention = '1 d')", "tab": " WITH (retention = '1 d')", "waiting": " WITH (allowed_lateness = '5 s')"}
text = lambda name, suffix="": f"QUERY {name}{suffix}{OPTIONS.get(name, '')} AS {TEXTS[name]};"
SITES = ["ams"] if SMALL else ["ams", "nyc", "tyo"]
c = Cluster({site: 3 + ("rough" in sys.argv and site == "ams") for site in SITES}, f"""CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, who VARCHAR) WITH (retention = '1 d');
CREATE VIEW bare AS SELECT ts, k FROM m;
CREATE VIEW wordy AS SELECT ts, k FROM m WHERE {' AND '.join(f'k * {n} <> -{n + 1}' for n in range(2, 14))};
CREATE VIEW sums AS SELECT MAX(ts) AS ts, k, COUNT(*) AS v FROM m GROUP BY k;
CREATE VIEW wordy_sums AS SELECT THIS_SECOND() AS ts, k, COUNT(*) AS v FROM wordy GROUP BY k;
CREATE VIEW ranks AS SELECT ts, k FROM (SELECT ts, k, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) AS r FROM m) WHERE r = 1;
CREATE VIEW by_region AS SELECT MAX(ts) AS ts, region, k FROM m GROUP BY region, k;
CREATE VIEW halves AS SELECT ts, k FROM wordy WHERE k % 2 = 0 UNION ALL SELECT ts, k FROM m WHERE k % 2 = 1;
CREATE VIEW placed AS SELECT ts, region, k FROM m WHERE who NOT IN ('lab', 'test', 'staging', 'canary') AND k >= 0 AND k < 1000000000 AND k <> -5;
CREATE VIEW placed_sums AS SELECT MAX(ts) AS ts, region, k, COUNT(*) AS v FROM placed GROUP BY region, k;
CREATE TABLE owners (k BIGINT, who VARCHAR NOT NULL, PRIMARY KEY (k)) WITH (tenant_column = 'who');
CREATE QUERY owned WITH (tenant_column = 'who', retention = '1 d') AS SELECT who, COUNT(*) AS n FROM owners GROUP BY who;
""" + "".join("CREATE " + text(name) for name in TEXTS), places=PLACES, heap="512m", retention="90s")
c.home = sys.argv[1]
c.form()
tenant, keys = token_of(c, "a"), itertools.count(1)


def fault(*words):
    say("WRONG", *words)
    wrong.append(words[:2])


def with_earlier_rows(rows, site):
    """A table over sums keeps a left-out site's rows up to some window, and the late ones that had come by then."""
    probe = next(p for p in probes if p.source == site)
    timely = counted([probe])
    late = [row for batch, status, reply in list(probe.sent) if status == 200 for row in batch["rows"] if row["ts"] // 1000 in reply["late_windows"]]
    for until in timely:
        kept = rows + [row for w in timely if w <= until for row in timely[w]]
        yield from ([{"n": len(kept) + n, "s": sum(row["k"] for row in kept + late[:n])}] for n in range(len(late) + 1))


def check(when, names):
    last = (this_window() + 3) // 10 * 10 + 9  # Late rows that were just sent have arrived by then.
    events = {}
    for thread in [spawn(lambda name: events.update({name: c.windows_in_time("ams-2", name, last, last, 70).get(last)}), name) for name in names]:
        thread.join()
    for name, event in events.items():
        own = [p for p in probes if p.source in (["ams"] if "europe" in name else SITES) and p.source not in (event or {}).get("left_out_sites", [])]
        timely = counted(own)
        every = [row for p in own for batch, status, _ in list(p.sent) if status == 200 for row in batch["rows"] if row["ts"] // 1000 < last]
        rows = timely[last] if "plain" in name else [row for w in timely if w <= last for row in timely[w]] if "hours" in name else every
        wanted = [{"n": len(rows), "s": sum(row["k"] for row in rows) or None}]
        if event and event.get("left_out_sites") and event.get("partial"):
            say(name, "admits that it lacks rows:", event["rows"], "of", wanted)
        elif event and event.get("left_out_sites") and name in ("summed", "long_summed", "ranked") and event["rows"] in with_earlier_rows(rows, "tyo"):
            say(name, "keeps the earlier rows of tyo")
        elif not event or event["rows"] != wanted:
            fault(when, name, event, "wanted", wanted)
    say(when, "checked", len(names), c.exited(), c.problems())


def send_late():
    for p in probes:
        at = now() - 20_000
        p.send({"source": f"late-{at}", "from": at, "until": at + 1, "last": True, "rows": [{"ts": at, "k": next(keys), "who": "a"}]})


def past():
    until = f"to_timestamp({mark})"
    questions = [f"SELECT site, late, COUNT(*) AS n, SUM(k) AS s FROM m WHERE ts < {until} GROUP BY ALL ORDER BY ALL"]
    questions += [f"SELECT COUNT(*) AS c, SUM(n) AS n FROM {name} WHERE window_time < {until}" for name in ("plain", "tab", "owned")]
    shown = lambda event: {key: value for key, value in event.items() if key in ("rows", "partial", "left_out_sites", "missing_sources")}
    found = {name: [shown(event) for event in c.windows_in_time("ams-2", name, mark - 10, mark, 15).values()] for name in TEXTS}
    return found | {sql: ask(c, "ams-1", sql, 40) for sql in questions}


c.must("queries", "INSERT INTO owners VALUES (1, 'a'), (2, 'a'), (3, 'b'), (4, 'a'); DELETE FROM owners WHERE k = 4;")
time.sleep(5)
probes = [Probe(c, c.names(site), site, lambda: [{"k": next(keys), "who": "a", "more": 1} for _ in range(5)]) for site in SITES]
began = this_window()
time.sleep(30)
send_late()
check("at first", TEXTS)
if "early" in sys.argv:
    c.command("site", "suspend", "tyo")
    began = this_window() + 10
c.await_expiry("ams", "m", began + 5)
if "rough" in sys.argv:
    c.kill("ams-3")
    need(eventually(lambda: "ams-4" in members(c, "ams"), 90, 1), "no seat was lent")
if not SMALL:
    c.command("site", "suspend", "tyo")
send_late()
time.sleep(5)
check("before", TEXTS)
mark = this_window() - 8
before = past()
say({key: value for key, value in before.items() if "SELECT" in key})
if "rough" in sys.argv:
    c.kill(*c.names("nyc"))
for name in ("long_summed", "long_tab", "long_hours", "regional"):
    spawn(c.call, "ams-1", "/v1/queries", "CREATE OR REPLACE " + text(name).replace(";", " HAVING COUNT(*) >= 0;"))
time.sleep(6 if "rough" in sys.argv else 1)
say("at the stop:", c.problems("ams-1"))
c.stop()
c.home = HOME
c.form()
for key, value in past().items():
    if value != before[key]:
        fault("the past", key, before[key], value)
check("upgraded", TEXTS)
if (rows := rows_in_events(c, tenant, "owned", window := this_window(), window)) != [{"who": "a", "n": 2}]:
    fault("the tenant", rows)
if not SMALL:
    c.command("site", "resume", "tyo")
send_late()
time.sleep(15)
check("resumed", TEXTS)
twins = [name for name in TEXTS if "hours" not in name]
for script in ["CREATE " + text(name, "_twin") for name in twins] + ["CREATE OR REPLACE " + text(name).replace(";", " HAVING COUNT(*) > -1;") for name in TEXTS]:
    if (reply := c.api("queries", script))[0] != 200:
        fault(script, reply)
everything = [*TEXTS, *(name + "_twin" for name in twins)]
time.sleep(10)
check("replaced", everything)
swap_disk(c, "ams-2")
check("on an empty disk", everything)
timely = counted(probes)
first, last = min(timely), this_window() - 5
c.must(f"queries?from={first}", f"CREATE QUERY replayed AS {SUMS}m;")
if differing := [e for w, e in c.windows("ams-1", "replayed", first, last, 120).items() if e["rows"][0]["n"] != len(timely[w])]:
    fault("the replay", len(differing), differing[0])
conclude(wrong)
