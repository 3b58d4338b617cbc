#!/usr/bin/env python3
"""A trial on one machine grows to three. Its site gains a-4 and a-5, each on a machine of its own, and lists [a-1, a-4, a-5] as its trio.
The seats must move there, and the site must go on saving. With --replace, `nodes replace` moves a seat instead.
In the control the first three nodes have a machine each."""
from rig.layout import *

own_network()
OLD = ["a-1", "a-2", "a-3"]
c = Cluster({"a": 5}, TOTALS, patience=6)
on_machines(c, *([[node] for node in OLD] if CONTROL else [OLD]), ["a-4"], ["a-5"])
everyone = c.site("a")["nodes"]
c.site("a")["nodes"] = everyone[:3]
c.save()
c.form(*OLD)
probes = [Probe(c, c.nodes[:], f"p{k}", one_row, "s") for k in range(6)]
console = Console(c, "a-1", "q")
need(console.flows() and may_stop(c, "a-2"), "the trial did not settle")
c.site("a")["nodes"] = everyone
c.save()
need(all(c.command("nodes", "add", node).returncode == 0 for node in ("a-4", "a-5")), "the nodes were not added")
need(relist(c, "a", OLD if "--replace" in sys.argv else ["a-1", "a-4", "a-5"]), "the site was not changed")
c.form("a-4", "a-5")
grown = now()
if "--replace" in sys.argv:
    time.sleep(20)
    need(c.command("nodes", "replace", "a-2", "--with", "a-4").returncode == 0, "a-2 was not replaced")
age = lambda: (now() - probes[0].sent[-1][0]["until"]) // 1000
if eventually(lambda: members(c, "a") - set(OLD) and age() < 3 and console.last() >= this_window() - 3, int(os.environ.get("PATIENCE", 90)), 1):
    time.sleep(5)
    conclude(late(probes, grown // 1000))
c.command("status")
bug(f"{(now() - grown) // 1000} s after the growth all nodes run, but the trio is still {sorted(members(c, 'a'))}. "
    f"The last receipt is {age()} s old, and probes get {probes[0].trouble[1:]}")
