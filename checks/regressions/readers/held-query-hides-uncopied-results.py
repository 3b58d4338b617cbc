#!/usr/bin/env python3
"""The consoles move to a far site behind a link of 1 Mbit/s. The old ones may be switched off only once the new one has copied their results.
A query that reads only a site that is suspended and switched off waits meanwhile, as the manual says. --control has no such query."""
from rig.layout import *

own_network()
SQL = "CREATE STREAM s (ts TIMESTAMP NOT NULL, t VARCHAR);\nCREATE QUERY wide AS SELECT t, COUNT(*) AS n FROM s GROUP BY t;\n"
HELD = "CREATE QUERY at_tyo AS SELECT COUNT(*) AS n FROM s WHERE site = 'tyo';"
small = dict(nodes=1, consoles=False)
c = Cluster({"ams": 2, "tyo": {**small, "nodes": 2}, "fra": small, "chi": small, "nyc": small}, SQL + HELD * (not CONTROL), places=PLACES).form()
console = Console(c, "ams-1", "wide")
need(console.flows(), "no windows came")
c.command("site", "suspend", "tyo")
c.kill(*c.names("tyo"))
need(console.flows(), "the windows stopped")

probe = Probe(c, c.names("ams"), "p", lambda: [{"t": random.randbytes(100).hex()} for _ in range(400)], "s", site="ams")
time.sleep(15)
probe.stop()
need(console.flows(), "the windows stopped")
shown = {event["window"]: event["rows"] for event in list(console.windows) if event["rows"]}
for order in "suspend", "resume":
    c.command("site", order, "fra")
    need(eventually(lambda: ("fra" in console.windows[-1].get("left_out_sites", [])) == (order == "suspend"), 60), f"the {order} had no effect")
time.sleep(22)

subprocess.run(f"""tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 1mbit &&
    tc qdisc add dev lo parent 1:1 bfifo limit 60000 &&
    tc filter add dev lo parent 1: protocol ip u32 match ip dport {c.peers['nyc-1']} 0xffff flowid 1:1""", shell=True, check=True)


def switch(site, on):
    c.site(site)["consoles"] = on
    c.save()
    return c.command("site", "add", site, "--at", "ams-1").returncode == 0


need(switch("nyc", True), "the new consoles were refused")
began = time.time()
need(eventually(lambda: switch("ams", False), 200, 5), "the old consoles could never be switched off")
waited = round(time.time() - began)
subprocess.run("tc qdisc del dev lo root", shell=True, check=True)
time.sleep(5)
got = c.windows_in_time("nyc-1", "wide", min(shown), max(shown), 15)
lost = [window for window, rows in shown.items() if got.get(window, {}).get("rows") != rows]
c.command("status")
conclude(lost and f"the old consoles were let go after {waited} s, and {len(lost)} of {len(shown)} windows can't be replayed: "
         + str(c.call("nyc-1", f"/v1/queries/wide/windows?from={min(lost)}", timeout=0.9)))
