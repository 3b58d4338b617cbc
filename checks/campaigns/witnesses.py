#!/usr/bin/env python3
"""witnesses.py [SEED [EPISODES]]: some of a trio's disks go back to snapshots of a few seconds earlier. No sender echoes marks, so only another site's nodes can know.
Meanwhile there were a probe's batches, or just one one-off or late batch. With no disk or one, the site must go on and lose nothing. With more, it must lose
nothing or stop, and go on for good after `accept-loss`. No export may lack a batch that had a receipt, once the other site has been heard."""
from rig import *

own_network()
SEED, EPISODES = ([int(word) for word in sys.argv[1:]] + [1, 6][len(sys.argv) - 1:])[:2]
c = Cluster({"a": 3, "b": 3}, TOTALS).form()
draw, trio, wrong = random.Random(SEED), c.at["a"], []
accepts = lambda: c.post(draw.choice(trio), {"source": "try", "rows": [{"v": -1}]}, timeout=4)[0] == 200

for episode, count in enumerate(draw.sample([3, 1, 2, 3, 0, 2] * EPISODES, EPISODES)):
    kind, first, source = draw.choice(["probe", "one-off", "late"]), this_window() - 8, f"s{episode}"
    c.pause(*trio)
    for node in trio: subprocess.run(f"rm -rf {node}/old && cp -a {node}/data {node}/old", shell=True, check=True)
    c.resume(*trio)
    if kind == "probe":
        probe = Probe(c, trio, source, lambda: [{"v": 1}], "s")
        time.sleep(1), probe.stop()
        owed = sum(len(batch["rows"]) for batch, status, _ in probe.sent if status == 200)
    else:
        owed = int(c.send(trio, {"source": source, "rows": [{"v": 1, "ts": now() - 6000 * (kind == "late")}]})[0] == 200)
    time.sleep(2)
    last = this_window()
    c.kill(*trio)
    for node in (back := draw.sample(trio, count)):
        c.wipe(node), os.rename(node + "/old", c.data(node))
    for node in draw.sample(trio, 3): c.start(node), time.sleep(draw.choice([0, 0, 4]))
    lacking, whole, stopped, end = [], 0, [], time.time() + 40
    while time.time() < end and whole < 30 and not stopped:
        status, lines = c.export(draw.choice(trio), first, last, "s", 5)
        if status == 200 and sum(len(line["rows"]) for line in lines if line["source"] == source) < owed: lacking.append(now())
        else: whole += status == 200
        stopped = time.sleep(0.1) or [node for node in trio if "ingest-history-lost" in c.warnings(node)]
    say(f"{kind}, {owed} rows, {back} went back: {whole} whole exports, {len(lacking)} that lack rows over {lacking and lacking[-1] - lacking[0]} ms; stopped: {stopped}")
    if lacking and (count < 2 or not stopped): wrong.append(f"episode {episode} lost rows in silence")
    if stopped and count < 2: wrong.append(f"episode {episode} stopped the site")
    if stopped: c.command("nodes", "accept-loss", stopped[0], "--force")
    if not (eventually(accepts, 90) and c.ready(*trio, seconds=60) and Console(c, "b-1", "q").flows(90)): bug(f"the site does not go on: {c.problems()}; {wrong}")
    time.sleep(9)
    if any("ingest-history-lost" in c.warnings(node) for node in trio): bug(f"it has stopped again: {c.problems()}; {wrong}")
conclude(wrong)
