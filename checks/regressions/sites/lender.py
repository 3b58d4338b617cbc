#!/usr/bin/env python3
"""lender.py NODES [replace]: a small site is suspended and switched off; its lender gets a new disk; the others restart in turn; the site returns."""
import sys
from rig import *
from rig.mixed import *
c = Cluster({"ams": dict(nodes=4), "fra": dict(nodes=int(sys.argv[1]), consoles=False)}, HEAD + "".join(text(q) for q in ("cnt", "tab")), ["m"], patience=5, retention="60s").form()
sources = probes(c, ["ams", "fra"])
sources[0].nodes[:] = c.names("ams")[:3]
consoles = [Console(c, "ams-4", q) for q in ("cnt", "tab")]
need(all(x.flows() for x in consoles), "no windows")
time.sleep(90)
sources[1].stop()
need(c.command("site", "suspend", "fra").returncode == 0, "not suspended")
for node in c.names("fra"):
    need(c.api(f"nodes/{node}/drain", {})[0] == 200, "not drained")
need(eventually(lambda: not any(n["replicas"] or n["member"] for n in c.api("nodes")[1]["nodes"] if n["site"] == "fra")), "fra is not empty")
c.kill(*c.names("fra"))
time.sleep(20)
need(eventually(lambda: c.api("sites/fra?force=true", method="DELETE")[0] == 200, 60, 1), "not removed")
say(c.api("sites")[1])
def may_stop(node, seconds):
    yes = eventually(lambda: c.api("ok-to-stop?nodes=" + node)[1].get("ok") or time.sleep(1), seconds)
    say("ok-to-stop", node, c.api("ok-to-stop?nodes=" + node)[1])
    return yes
for node in ("ams-1", "ams-2", "ams-3", "ams-1"):
    if not may_stop(node, 70):
        c.command("status"); continue
    c.kill(node); c.wipe(node); c.start(node)
    say(node, "ready", c.ready(node, seconds=60), c.call(node, "/ready"))
    time.sleep(10)
may_stop("ams-2", 40)
c.command("status")
c.start(*c.names("fra")); say("ready", c.ready(*c.names("fra"), seconds=60))
c.command("site", "resume", "fra")
say("back", eventually(lambda: all(not x.windows[-1].get("left_out_sites") for x in consoles), 60))
time.sleep(8); c.command("status"); say(consoles[1].windows[-1])
verdict(*((1, "wrong windows") if report(sources, consoles) else (0, "no window was wrong")))
