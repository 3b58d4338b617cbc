#!/usr/bin/env python3
"""held-input.py SEED [suspend]: a site is away from tables over sums for three times the retention, while logs run short of room. Needs root and loop devices.

Another stream takes every log past `retention_size`. Two sites' disks fill for a while, all nodes lose power, and a disk is emptied.
The site is cut off, or with `suspend` an operator leaves it out. After its return the tables must have all its rows, and name no site."""
import base64
from rig import *
from rig.drawn import *
from rig.judging import Recorder
from rig.wide import WideCluster
from rig.written import *

SEED, names = int(sys.argv[1]), ["ams", "nyc", "fra"]
draw, queries = random.Random(SEED), {name: WRITTEN[name] for name in ("totals", "summed", "site_table", "site_hours")}
c = WideCluster({"ams": 3, "nyc": 3, "fra": {"nodes": 3, "consoles": False}},
                STREAM.replace(" WITH (failover = '500 ms')", "") + "CREATE STREAM ballast (ts TIMESTAMP NOT NULL, t VARCHAR);" + VIEWS
                + "".join("CREATE " + query.text(name) for name, query in queries.items()), heap="320m", retention="60s", retention_size="10MB")
c.real_disks()
record = Recorder(c.form(), 2, replays=False)
for name, query in queries.items():
    record.adopt(name, query)


def add_ballast(site):
    c.post(random.choice(c.at[site]), {"source": "ballast", "rows": [{"t": base64.b64encode(os.urandom(15_000)).decode()} for _ in range(10)]}, "ballast", timeout=3)


def fill(site, seconds):
    for node in c.at[site]:
        free = shutil.disk_usage(node).free
        subprocess.run(f"fallocate -l {free} {node}/filler; cat /dev/zero > {node}/rest", shell=True, capture_output=True)
    time.sleep(seconds)
    say("FAULT the disks of", site, "were full:", {node: c.warnings(node) for node in c.at[site]})
    for path in glob.glob(site + "-?/filler") + glob.glob(site + "-?/rest"):
        os.remove(path)


def lacking():
    return {name for (name, _), events in record.seen.items() if not events or b"left_out_sites" in events[-1][1] or events[-1][0] < this_window() - 10}


probes = [spawn(record.probe, random.Random(f"{SEED}/{site}/{n}"), site, f"{site}-{n}", 5, 0) for site in names for n in range(2)]
for site in names:
    in_background(lambda site=site: record.is_over or add_ballast(site), 0.5)
time.sleep(draw.choice([20, 80]))
c.must("sites/fra/suspend", "") if "suspend" in sys.argv else c.cut(c.at["fra"])
need(eventually(lambda: len(lacking()) == len(queries), 30), "fra was not left out")
time.sleep(70)
for site in draw.sample(["ams", "fra"], 2):
    fill(site, 20), time.sleep(10)
say("FAULT all nodes lose power"), c.lose_power(c.nodes), c.wipe(emptied := draw.choice(c.nodes)), c.start(*c.nodes)
need(c.ready(*c.nodes, seconds=150), "the cluster did not come back")
time.sleep(30)
say("with", emptied, "emptied:", sorted({code for code, _ in c.problems(c.at["ams"])}), "and logs of", subprocess.getoutput("du -sm *-1/data/ingest | cut -f1").split(), "MB")
say(c.must("sites/fra/resume", "") if "suspend" in sys.argv else c.heal() or "healed")
if not eventually(lambda: not lacking(), 120):
    record.wrong.append(f"{lacking()} still lack a site's rows, or stand still: {c.problems()}")
time.sleep(15)
record.finish(probes)
