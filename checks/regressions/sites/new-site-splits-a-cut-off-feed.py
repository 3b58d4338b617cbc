#!/usr/bin/env python3
"""tyo, asia's only site, is cut off and suspended with no --force. Its consoles go on reading the feed cnt.asia. A new site is added in asia.
--control adds the new site in america instead. Needs a network namespace of its own (it makes one), and nft."""
import os, sys
if not os.environ.get("IN_NETNS"):
    os.execvpe("unshare", ["unshare", "-rn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv], {**os.environ, "IN_NETNS": "1"})
from rig import *
from rig.mixed import *

c = Cluster({"ams": dict(nodes=3), "nyc": dict(nodes=1, region="america"), "tyo": dict(nodes=3, region="asia")}, HEAD + text("cnt", 0, "WITH (regional_feeds = 'always')"), ["m"], patience=5).form()
sources = probes(c, ["ams", "nyc", "tyo"])
whole, here, there = Console(c, "ams-1", "cnt"), Console(c, "ams-1", "cnt.asia"), Console(c, "tyo-1", "cnt.asia")
need(whole.flows() and here.flows() and there.flows(), "no windows")
time.sleep(10)
c.add_site("osa", nodes=1, region="america" if CONTROL else "asia", consoles=False, ingest=[["osa-1", "ams-2", "ams-3"]])
c.cut(c.names("tyo"))
time.sleep(10)
c.command("site", "suspend", "tyo", "--at", "ams-1")
need(whole.flows() and there.flows(10), "the suspension or the feed failed")
c.save()
need(c.command("site", "add", "osa", "--at", "ams-1").returncode == 0, "not added")
c.form("osa-1")
sources += probes(c, ["osa"])
opened = eventually(lambda: any(r["o"] == "osa" for r in whole.windows[-1]["rows"]), 60)
time.sleep(15)
say("opened:", opened, c.problems("ams-1"))
say("ams", here.windows[-1], here.end, here.refusal)
say("tyo", there.windows[-1], there.end, there.refusal)
fresh = Console(c, "ams-1", "cnt.asia", first=None)
time.sleep(3)
c.heal()
c.command("site", "resume", "tyo", "--at", "ams-1")
time.sleep(25)
say(c.problems("ams-1"))
for x in (here, fresh, there):
    numbers = [w["window"] for w in x.windows]
    say(x.node, numbers[:1], numbers[-1:], "gaps:", [(a, b) for a, b in zip(numbers, numbers[1:]) if b != a + 1], x.end, x.refusal)
shown = {w["window"]: w for x in (here, fresh) for w in x.windows}
differ = [(w, shown[w["window"]]) for w in there.windows if w["window"] in shown and w["rows"] != shown[w["window"]]["rows"]]
rows = counted(sources[-1:])
lacking = [w for w in there.windows if not CONTROL and rows.get(w["window"]) and "osa" not in w.get("left_out_sites", ()) and all(r["o"] != "osa" for r in w["rows"])]
if differ or lacking:
    verdict(1, f"{len(differ)} windows of cnt.asia differ between tyo and ams, and {len(lacking)} at tyo lack osa's on-time rows without naming it: {(differ or lacking)[0]}")
need(there.flows(30), "the feed didn't go on at tyo")
verdict(0, "the consoles agree")
