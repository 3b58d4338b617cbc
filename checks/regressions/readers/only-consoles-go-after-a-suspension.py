#!/usr/bin/env python3
"""One of four sites is suspended and resumed. Later the consoles move to another site, and the operator switches the old ones off first.
That must be refused, or lose no window. --control has no suspension."""
from rig.layout import *

small = dict(nodes=1, consoles=False)
c = Cluster({"ams": 2, "lon": small, "fra": small, "nyc": small}, TOTALS, places=PLACES).form()
console = Console(c, "ams-1", "q")
need(console.flows(), "no windows came")
probe = Probe(c, c.names("ams"), "p", one_row, "s", site="ams")
time.sleep(5)
probe.stop()
need(console.flows(), "the windows stopped")
shown = {event["window"]: event["rows"] for event in list(console.windows)}
for order in ("suspend", "resume") * (not CONTROL):
    c.command("site", order, "fra")
    need(eventually(lambda: ("fra" in console.windows[-1].get("left_out_sites", [])) == (order == "suspend"), 60), f"the {order} had no effect")
time.sleep(22)


def switch(site, on):
    c.site(site)["consoles"] = on
    c.save()
    return c.command("site", "add", site).returncode == 0


if not switch("ams", False):
    fine("it was refused")
need(switch("nyc", True), "the new consoles were refused")
got = c.windows_in_time("nyc-1", "q", min(shown), max(shown), 15)
lost = [window for window, rows in shown.items() if got.get(window, {}).get("rows") != rows]
conclude(lost and f"with no force, {len(lost)} of {len(shown)} windows can't be replayed: {c.call('nyc-1', f'/v1/queries/q/windows?from={min(lost)}', timeout=0.9)}")
