#!/usr/bin/env python3
"""paths.py [SEED]: examples/paths.sql runs at two sites, with an agent that is piped traceroutes, while a node of each is killed. Both queries must equal a model."""
import itertools
from rig import *

own_network()
draw = random.Random(int((sys.argv + [1])[1]))
c = Cluster({"ams": 3, "nyc": 3}, LANTERNET[:LANTERNET.index("CREATE QUERY")] + text_of(HOME + "/examples/paths.sql"), places=PLACES).form()
ROUTES = {"10.0.0.0/16": "1 2 3", "10.0.1.0/24": "1 1 1 7 3 3", "10.0.2.0/24": "4", "10.0.3.0/24": "4 2 9", "10.0.4.0/24": "", "10.0.5.0/24": "9 7 9"}
changes = [{"prefix": prefix, "kind": "announce", "origin_as": 3, "as_path": path if peer else "66 67", "peer": str(peer)} for prefix, path in ROUTES.items() for peer in range(3)]
need(c.send(c.at["ams"], {"source": "routes", "rows": changes}, stream="route_changes")[0] == 200, "no routes")
ping = lambda: {"target": f"10.0.{draw.randrange(8)}.1", "rtt_us": draw.choice([None, 5, 5])}
probes = [Probe(c, c.at[site], site, lambda: [ping() for _ in range(10)], "measurements") for site in c.at]
agent = tool("agent.log", "agent", "--format", "atlas-traceroute", "--to", c.urls(c.at["nyc"]), "--spool", "spool", stdin=subprocess.PIPE, bufsize=0)
time.sleep(8)
first, fed = this_window(), collections.Counter()
for turn in range(200):
    for at, node in ((30, "nyc-1"), (110, "ams-3")):
        if turn == at: c.kill(node)
        if turn == at + 40: c.start(node)
    target, hops = f"192.0.2.{draw.randrange(5)}", [[draw.choice([None, 1, 2, 2]) for _ in range(3)] for _ in range(6)]
    fed.update((target, hop + 1, router and f"10.9.{hop}.{router}") for hop, routers in enumerate(hops) for router in routers)
    agent.stdin.write(json.dumps({"type": "traceroute", "prb_id": turn % 7, "dst_addr": target, "timestamp": this_window() - 4, "endtime": this_window(), "result": [
        {"hop": hop + 1, "result": [{"from": f"10.9.{hop}.{router}", "rtt": 1.5} if router else {"x": "*"} for router in routers]} for hop, routers in enumerate(hops)]}).encode() + b"\n")
    time.sleep(0.15)
agent.stdin.close()
wrong, last = [text_of("agent.log")] * bool(agent.wait(60)), this_window() + 1
time.sleep(2)
for probe in probes: probe.stop()
pings, shown = counted(probes), {name: c.windows("ams-1", name, first, last) for name in ("loss_by_transit", "loss_by_hop")}
batches = need(eventually(lambda: (reply := c.export("nyc-2", first - 5, last, "hops"))[0] == 200 and reply[1]), "no export")
saved = [row for batch in batches for row in batch["rows"]]
if collections.Counter((row["target"], row["hop"], row["router"]) for row in saved) != fed:
    wrong.append(f"{len(saved)} rows were saved, for {fed.total()} packets")
for w in range(first, last + 1):
    sent, lost = collections.Counter(), collections.Counter()
    for row in pings[w]:
        path = ROUTES.get(row["target"][:-1] + "0/24", ROUTES["10.0.0.0/16"]).split()
        sent.update(transit := set(path) - set(path[-1:])), lost.update(transit if row["rtt_us"] is None else [])
    wanted = {"loss_by_transit": [[asn, sent[asn], lost[asn]] for asn in sorted(lost, key=lambda asn: (-lost[asn], asn))], "loss_by_hop": []}
    rows, key = [row for row in saved if row["ts"] // 1000 <= w], lambda row: (row["target"], row["hop"])
    for (target, hop), its in itertools.groupby(sorted(rows, key=key), key):
        routers, losses = [row["router"] for row in its], sum(row["target"] == target and not row["router"] for row in rows)
        if None in routers:
            wanted["loss_by_hop"].append([target, hop, min(filter(None, routers), default=None), len(routers), routers.count(None), 100 * routers.count(None) // losses])
    wanted["loss_by_hop"].sort(key=lambda row: -row[4])
    wrong += [(name, w, got[:4], rows[:4]) for name, rows in wanted.items() if (got := [list(row.values()) for row in shown[name][w]["rows"]]) != rows[:20]]
say(2 * (last - first + 1), "windows,", len(saved), "packets")
conclude(wrong[:3])
