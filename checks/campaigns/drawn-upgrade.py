#!/usr/bin/env python3
"""drawn-upgrade.py RELEASE [SEED]: drawn queries over every type run in the built checkout RELEASE until their first input has expired, and are upgraded.

Most have a window of two hours, so the old release's stored states of every aggregate are all that is left of those rows. A disk is then emptied.
Every window, from before and after, must equal rig/drawn.py's answer over the receipts."""
from rig import *
from rig.drawn import *
from rig.judging import Recorder

SEED = int(sys.argv[2]) if sys.argv[2:] else 1
draw = random.Random(SEED)
queries = {f"q{n}": Query(draw, shape="long" if n % 4 else None) for n in range(40)}
c = Cluster({"ams": 3, "nyc": 3}, STREAM.replace(" WITH (failover = '500 ms')", "") + "".join("CREATE " + query.text(name) for name, query in queries.items()),
            places=PLACES, heap="512m", retention="90s")
c.home = sys.argv[1]
record = Recorder(c.form(), replays=False)
for name, query in queries.items():
    record.adopt(name, query)
began = this_window()
probes = [spawn(record.probe, random.Random(f"{SEED}/{site}"), site, site, 25, 0.1) for site in c.at]
for site in c.at:
    c.await_expiry(site, "m", began + 10)
c.stop()
c.home = HOME
c.form()
time.sleep(25)
need(eventually(lambda: c.api("ok-to-stop?nodes=ams-2")[1].get("ok"), 90, 1), "ams-2 may not stop")
c.kill("ams-2"), c.wipe("ams-2"), c.form("ams-2")
time.sleep(70)
c.stop()  # The states that this release has stored are read too.
c.form()
time.sleep(20)
record.finish(probes)
