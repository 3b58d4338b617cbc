#!/usr/bin/env python3
"""A dead member's seat is lent to the next site. Tokens, exports and orders must work as before, and the runbook must end the loan."""
from rig import *
from rig.mixed import *

own_network()
c = Cluster({"ams": 3, "fra": 3, "nyc": dict(nodes=1, consoles=False, streams=[])}, HEAD + "".join(map(text, ("cnt", "hop", "tab"))), places=PLACES, retention="120s").form()
sources, wrong = probes(c, ["ams", "fra"]), []
consoles = [Console(c, "ams-1", query) for query in ("cnt", "hop", "tab")]
members = lambda: next(trio["members"] for trio in c.api("trios")[1]["trios"] if trio["site"] == "ams")
guests = lambda: [node for node in members() if not node.startswith("ams")]


def expect(what, condition, seconds=90):
    if not eventually(condition, seconds, 3): wrong.append(what); c.command("status")
    say(what, what not in wrong, members())


flows = lambda: all(x.flows(5) for x in consoles)
obeyed = lambda *words: c.command(*words, timeout=40).returncode == 0
need(eventually(flows), "no windows")
dead = "ams-2" if need(eventually(c.placer), "no placer") == "ams-3" else "ams-3"  # A new placer would look for a site with an idle machine.
c.kill(dead)
guest = need(eventually(guests, 150, 1), "no seat was lent")[0]
time.sleep(15)
token, w = c.braid("token", "--role", "read", "--site", "fra").stdout.strip(), this_window() - 5
expect("fra's token doesn't open ams at the guest", lambda: c.call(guest, f"/v1/streams/m/batches?from={w}&to={w}&site=ams", token=token)[0] == 403, 3)
expect("the guest's export is its own site's", lambda: {line["source"] for line in c.export(guest, w, w, "m")[1]} == {"fra"}, 3)
expect("braid export", lambda: obeyed("export", "m", "m.jsonl", "--from", str(w), "--to", str(w)), 3)
expect("the unchanged site is added", lambda: obeyed("site", "add", "ams") and flows(), 10)
expect("the guest may be drained", lambda: obeyed("nodes", "drain", guest) and obeyed("nodes", "undrain", guest), 30)
c.kill(*c.names("fra")); time.sleep(10)
expect("the lending site is lost, and suspended", lambda: obeyed("site", "suspend", "fra") and flows(), 60)
c.form(*c.names("fra"))
expect("it is resumed", lambda: obeyed("site", "resume", "fra") and flows())
c.add_node("ams", "ams-4"); c.save()
expect("a node is added", lambda: obeyed("nodes", "add", "ams-4"))
c.form("ams-4")
expect("the dead one is replaced", lambda: obeyed("nodes", "replace", dead, "--with", "ams-4"))
expect("the loan ends", lambda: set(members()) == set(c.names("ams")) - {dead})
expect("the dead one is removed", lambda: obeyed("nodes", "remove", dead), 120)
expect("windows flow", flows)
expect("nothing is wrong", lambda: not c.problems())
conclude(wrong + report(sources, consoles)[:3])
