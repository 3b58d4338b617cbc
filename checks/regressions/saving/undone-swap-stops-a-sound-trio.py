#!/usr/bin/env python3
"""a-3 is swapped for another machine, and its old process runs on. Site a is cut off for a moment. Later the swap is undone, as the manual allows.
No disk has gone back, so the trio must go on. --control: there is no cut."""
from rig.layout import *

own_network()
c = Cluster({"b": 3, "a": 3}, TOTALS, patience=6).form()
site, console = c.names("a"), Console(c, "b-1", "q")
need(console.flows() and may_stop(c, "a-3"), "the cluster did not settle")
while (placer := need(eventually(lambda: c.placer("b-1")), "no placer")) in site:
    c.kill(placer)
    need(eventually(lambda: c.placer("b-1") not in (placer, None, False)), "no new placer")
    c.start(placer)
    need(c.ready(placer) and may_stop(c, "a-3"), "the cluster did not settle")
saved, first, last = save_ten(c, site)
entry = c.site("a")["nodes"][2]
old = c.processes["a-3"], c.ports["a-3"], c.peers["a-3"], dict(entry)
entry.update(c.new_address("a-3"))
c.save()
need(c.command("nodes", "add", "a-3", "--at", "b-1").returncode == 0, "the address did not change")
c.data = lambda node: f"{WORK}/other-machine"
c.start("a-3")
need(c.ready("a-3") and may_stop(c, "a-2") and console.flows(), "the other machine did not take over")
time.sleep(3)
if not CONTROL:
    c.cut(site)
    time.sleep(8)
    c.heal()
need(console.flows() and may_stop(c, "a-3"), "the site did not come back")
c.kill("a-3")
c.processes["a-3"], c.ports["a-3"], c.peers["a-3"], addresses = old
entry.update(addresses)
c.save()
need(c.command("nodes", "add", "a-3", "--at", "b-1").returncode == 0, "the address did not change back")
if eventually(lambda: "ingest-history-lost" in c.warnings("a-1"), 25):
    bug(f"a sound trio has stopped: {warnings(c)}; a batch gets {c.post('a-1', {'source': 'y', 'rows': one_row()})}; {c.logged('old disks')}")
need(c.ready("a-3") and console.flows(), "the old machine did not come back")
conclude(exported(c, "a-3", first, last) != saved and "the export lacks batches")
