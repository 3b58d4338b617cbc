#!/usr/bin/env python3
"""Two different late batches of one source race to two nodes, while their long sealed window is exported with sealed=true. One gets 409,
so no export may have it. Nothing fails. --control: the second is sent once the first has its receipt."""
from rig import *
from rig.races import Racer

own_network()
exported, window = set(), [0]


def export(node):
    connection = http.client.HTTPConnection("127.0.0.1", c.ports[node], timeout=30)
    while True:
        try:
            connection.request("GET", f"/v1/streams/s/batches?from={window[0]}&to={window[0]}&sealed=true", None, {"Authorization": "Bearer " + c.token})
            reply = connection.getresponse()
            lines = [json.loads(line) for line in reply.read().splitlines()]
            if reply.status == 200 and not any("error" in line for line in lines):
                exported.update(row["v"] for line in lines for row in line["rows"])
        except (OSError, http.client.HTTPException):
            connection.close()


def scenario(c):
    console = c.watch("ams-1", "q")
    need(console.flows() and console.flows(), "no windows flow")
    window[0] = console.last() - 1
    for node in 3 * c.nodes[:2]:
        spawn(export, node)
    racer, count, refused, end = Racer(c), 0, {}, time.time() + (45 if CONTROL else 120)
    while time.time() < end:
        window[0] = console.last() - 1
        begin = window[0] * 1000
        contest = [{"source": f"p{count}", "from": begin, "until": begin + 250, "last": True, "rows": [{"ts": begin, "v": 2 * count + k, "t": ""}]} for k in range(2)]
        count += 1
        answers = [c.send([node], batch) for node, batch in zip(c.nodes, contest)] if CONTROL else racer.race([contest], pause=False)[0]
        refused |= {batch["rows"][0]["v"]: batch for batch, (status, _) in zip(contest, answers) if status == 409}
        time.sleep(0.05)
        for value in [value for value in refused if value in exported]:
            bug(f"after {count} races, a complete export with sealed=true has had a batch that got 409: {refused[value]}")
    need(exported and refused, "nothing was exported, or nothing refused")
    fine(f"no export had any of {len(refused)} refused batches")


c = Cluster({"ams": 3}, TOTALS)
c.run(scenario)
