#!/usr/bin/env python3
"""Three different batches of one source race to the three nodes, as one node pauses for 0.8 s. If all get 409, one is sent again with its
rows in another order. It is the same batch, so it must get the same answer. --control: it is sent again in the same order."""
from rig import *
from rig.races import Racer, spread_trio

own_network()


def scenario(c):
    need(c.send(c.nodes, {"source": "first", "site": "ams", "rows": [{"v": 0, "t": ""}]})[0] == 200, "the site saves nothing")
    racer, count, refused, end = Racer(c), 0, 0, time.time() + 120
    while time.time() < end and refused < 3:
        until = now()
        contests = [[{"source": f"p{count + n}", "site": "ams", "from": until - 250, "until": until, "last": True,
                      "rows": [{"ts": until - 1 - k, "v": 10 * rival + k, "t": ""} for k in range(3)]} for rival in range(3)] for n in range(12)]
        count += len(contests)
        for (batch, *_), answers in zip(contests, racer.race(contests, 0.011, pause=True)):
            if all(status == 409 for status, _ in answers):
                refused += 1
                status, reply = c.send(c.nodes, batch if CONTROL else {**batch, "rows": batch["rows"][::-1]})
                if status == 200:
                    bug(f"in one of {count} races all three batches got 409, and one of them then got {status} {reply}")
        time.sleep(1.5)
    fine(f"in {refused} of {count} races all were refused, and none of those was saved later")


spread_trio().run(scenario)
