#!/usr/bin/env python3
"""readers-upgrade.py ARCHIVE: `braid upgrade` from the release in ARCHIVE_0_7 to that in ARCHIVE. `bin/braid release` makes both.

Probes send throughout. Readers' inputs have gained and lost columns and lateness, and their first input has expired. A site is retired, and
a console node is dead. Every window must come once at both consoles and equal the receipts, and a backup must restore equal."""
import re

from rig import *

LATEST = "LATEST(TABLE {}, DESCRIPTOR(window_time), DESCRIPTOR(k))".format
grouped = lambda name, columns, options="": f"CREATE OR REPLACE QUERY {name} {options} AS SELECT k, {columns} FROM m GROUP BY k;"
STREAM = "CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT);"
QUERIES = (grouped("sums", "SUM(v) AS total") + grouped("wide", "COUNT(*) AS n, MAX(site) AS place, MAX(v) AS most", "WITH (allowed_lateness = '2 s')") + f"""
CREATE QUERY known AS SELECT COUNT(*) AS keys, SUM(total) AS total FROM {LATEST("sums")};
CREATE QUERY starred AS SELECT * FROM sums;
CREATE QUERY passed AS SELECT k, total FROM sums;
CREATE QUERY known_above AS SELECT COUNT(*) AS keys, SUM(total) AS total FROM {LATEST("passed")};
CREATE QUERY unused AS SELECT COUNT(k) AS keys FROM (SELECT k, UPPER(place) AS u, most + 1 AS more FROM wide);
CREATE QUERY recent AS SELECT SUM(total) AS total FROM HOP(TABLE sums, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '20' SECOND);
CREATE VIEW per_second AS SELECT THIS_SECOND() AS ts, k, SUM(v) AS total FROM m GROUP BY k;
CREATE QUERY direct AS SELECT COUNT(*) AS keys, SUM(total) AS total FROM LATEST(TABLE per_second, DESCRIPTOR(ts), DESCRIPTOR(k));""")
READ = ["known", "starred", "known_above", "unused", "recent", "direct"]


def unpack(archive, home):
    os.makedirs(home)
    subprocess.check_call(["tar", "-C", home, "--strip-components=1", "-xzf", archive])
    subprocess.check_call([home + "/bin/braid", "build"])


archive = os.path.join(HOME, sys.argv[1])
NEW = re.search(r"braid-(\d[\d.]*\d)", os.path.basename(archive))[1]
unpack(os.environ["ARCHIVE_0_7"], WORK + "/braid"), unpack(archive, f"{WORK}/braid/releases/braid-{NEW}")
c = Cluster({"ams": 4, "lon": dict(nodes=3, consoles=False)}, STREAM, heap="256m", retention="60s")
c.home = WORK + "/braid"
c.form(), c.must("queries", QUERIES), time.sleep(3)
began, keys = this_window(), iter(range(10**9))
consoles = [Console(c, node, name, began) for name in READ for node in ("ams-1", "ams-2")]
rows = lambda: [{"k": next(keys), "v": random.randrange(100)}, {"k": random.randrange(20), "v": random.randrange(100)}]
probes = [Probe(c, c.names("ams")[:3], f"p{n}", rows) for n in range(3)]
time.sleep(5)
c.must("queries", grouped("sums", "MAX(v) AS most, SUM(v) AS total") + grouped("wide", "COUNT(*) AS n"))
for words in [("site", "suspend", "lon"), *(("nodes", "drain", node) for node in c.names("lon"))]:
    need(eventually(lambda: c.command(*words).returncode == 0, 90), f"{words} failed")
c.kill(*c.names("lon"))
need(eventually(lambda: c.api("sites/lon?force=true", method="DELETE")[0] == 200, 60, 1), "the site was not removed")
c.await_expiry("ams", "m", this_window())
c.kill("ams-4"), time.sleep(10)
need("Done" in c.command("upgrade", NEW, timeout=300).stdout, "the upgrade did not end")
time.sleep(70)  # New versions take over after 40 s.
wrong = [f"{console.query} stands still: {console.end or console.status}" for console in consoles if not console.flows(20)]
c.start("ams-4")
if not eventually(lambda: c.command("upgrade", NEW, timeout=200).returncode == 0, 200, 5):
    wrong.append("with ams-4 back, the upgrade still does not exit with 0")
for probe in probes:
    probe.stop()
time.sleep(6)

sent, table, expected = counted(probes), {}, {}
total = lambda values: sum(values) if values else None
for window in range(began, this_window() + 60):
    sums = collections.Counter()
    for row in sent.get(window, []):
        sums[row["k"]] += row["v"]
    known = [{"keys": len(table), "total": total(list(table.values()))}]
    expected[window] = {"known": known, "known_above": known, "direct": known, "unused": [{"keys": len(sums)}],
                        "starred": [{"k": k, "total": value, "window_time": 1000 * window} for k, value in sorted(sums.items())],
                        "recent": [{"total": total([row["v"] for second in range(window - 19, window + 1) for row in sent.get(second, [])])}]}
    table.update(sums)
need(all(status == 200 and not reply["late_windows"] for probe in probes for _, status, reply in probe.sent), "a batch was late or refused")
for console in consoles:
    events = list(console.windows)
    if [event["window"] for event in events] != list(range(began, began + len(events))):
        wrong.append(f"{console.query} has a gap or a repeat at {console.node}")
    wrong += [f"{event} should have {expected[event['window']][console.query]}" for event in events
              if sorted(event["rows"], key=lambda row: row.get("k")) != expected[event["window"]][console.query] or event.get("partial") and event["window"] > began + 20][:1]
say(sum(len(console.windows) for console in consoles), "windows were judged, and the table has", len(table), "keys")

backup = lambda: c.braid("catalog", "backup").stdout
meanings = lambda text: {query["name"]: (query["sql"], query["plan"], query["priority"]) for query in json.loads(text)["queries"]}
open("backup.json", "w").write(saved := backup())
c.stop(), c.wipe(*c.nodes)
c.home += f"/releases/braid-{NEW}"
c.form()
said = c.command("catalog", "restore", "backup.json").stdout
if meanings(backup()) != meanings(saved) or "other rows" in said:
    wrong.append("the restored queries differ: " + said)
conclude("; ".join(wrong)[:3000])
