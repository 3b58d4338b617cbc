#!/usr/bin/env python3
"""Takes a trio under load through restarts, power loss and moves to new volumes. It must come back each time, and every window and the export
must agree with the receipts. Run it as root from a checkout's root. With OLD, a built checkout of a release, it begins there and upgrades."""
import re
from rig.layout import *

own_network()
c = Cluster({"a": 3}, TOTALS, patience=6)
c.real_disks()
c.home = os.environ.get("OLD", HOME)
c.form()
console = Console(c, "a-1", "q")
probes = [Probe(c, c.nodes, f"p{n}", one_row, "s") for n in range(9)]
need(console.flows(), "no windows came")


def copy(*nodes):
    for node in nodes:
        os.rename(c.data(node), c.data(node) + ".old")
        subprocess.run(["cp", "-a", c.data(node) + ".old", c.data(node)], check=True)
        shutil.rmtree(c.data(node) + ".old")
        subprocess.run(["sync", "-f", c.data(node)], check=True)


def move(*nodes):
    c.kill(*(node for node in nodes if node in c.processes))
    copy(*nodes)
    c.start(*nodes)


def comes_back(after):
    if not (c.ready(*c.processes, seconds=45) and console.flows(45)):
        bug(f"the trio is stuck after {after}: {warnings(c)}")
    say("back after", after)


c.home = HOME
move(*c.nodes)
comes_back("an upgrade on new volumes")
c.lose_power(c.nodes)
c.start(*c.nodes)
comes_back("a power loss")
for node in c.nodes:
    move(node)
    comes_back("moving " + node)
move(*c.nodes)
need(eventually(lambda: any(c.call(node, "/ready")[0] == 200 for node in c.nodes), 60, 0.01), "no member became ready")
c.lose_power(c.nodes)
c.start(*c.nodes)
comes_back("a power loss as the first of three moved members is ready")
c.kill("a-3")
time.sleep(15)
move("a-1")
comes_back("moving one beside a dead one")
move(*c.nodes)
comes_back("moving all, with one fenced off")
c.kill(*c.nodes)
for node in c.nodes:
    move(node)
    time.sleep(12)
comes_back("moving all, and starting them 12 s apart")
move("a-1", "a-2")
eventually(lambda: "ingest-history-lost" in c.warnings("a-1"), 30)
c.command("nodes", "stop-waiting", "a-1", "--force")
comes_back("moving two, and stop-waiting")

for probe in probes:
    probe.stop()
expected = {window: len(rows) for window, rows in counted(probes).items()}
got = c.windows("a-2", "q", min(expected), max(expected))
wrong = [window for window, rows in expected.items() if got[window]["rows"][0]["n"] != rows]
export = need(eventually(lambda: (reply := c.export("a-3", min(expected) - 1, this_window()))[0] == 200 and reply[1], 30), "no export")
lost = {(p.source, batch["from"]) for p in probes for batch, status, _ in p.sent if status == 200 and batch["rows"]}
lost -= {(line.get("source"), line.get("from")) for line in export}
say(len(expected), "windows and", len(export), "batches; late:", late(probes, min(expected) + 2))
say("windows with missing sources:", sum(bool(event["missing_sources"]) for event in got.values()))
say("held at the end:", re.findall(r'braid_heap_held_bytes{use="(\w+)"} ([1-9]\S*)', c.call("a-3", "/metrics")[1]))
conclude((wrong or lost) and f"windows {wrong} are wrong, and the export lacks {len(lost)} batches")
