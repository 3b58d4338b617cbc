#!/usr/bin/env python3
"""Promise: windows are on time and whole again once a fault has healed, and `missing_sources` or `left_out_sites` shows what a window lacks.
guarantees.md covers only one wrong clock in each trio. It doesn't say what more of them do, and the runbook has no step for it.

Trigger: one site's time server is 20 minutes ahead for 10 s, which moves its three nodes and its probes alike. Then all are set right, and the
probes are restarted under new names. The other site's clocks stay right.

Cause: the trio seals every window up to its own clock, and a seal is final. So until the true time gets there, each of the site's rows is late.
A late batch's receipt waits for a seal that is as far off, so batches with rows get 503. `status` shows no problem.

--control: only one of the nodes steps, and no probe."""
from rig import *

STEP = 1200
own_network()
c = Cluster({"ams": 3, "fra": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT);\nCREATE QUERY q AS SELECT site, COUNT(*) AS n FROM s GROUP BY site ORDER BY site;\n", patience=5)
for node in c.at["fra"]:
    c.clock(node, 0)
c.form()
ahead, ended, answers = collections.Counter(), set(), []


def probe(site, source):
    """Like the agent, it covers a step forward with batches that have no rows."""
    clock = lambda: now() + 1000 * ahead[site]
    until, last = clock() - 1, False
    while not last:
        time.sleep(0.25 * (clock() - until < 1000))
        begin, until, last = until, max(until + 1, min(clock(), until + 200_000)), source in ended
        rows = [{"ts": until - 1, "v": 1}] * (until - begin < 1000)
        status, reply = c.send(c.at[site], {"source": source, "from": begin, "until": until, "rows": rows, "last": last}, seconds=20, timeout=4)
        answers.append((now(), source, len(rows), status, reply))
        if status == 422:
            until, last = begin, False


spawn(probe, "ams", "ams-0")
old = [spawn(probe, "fra", f"fra-{k}") for k in range(2)]
time.sleep(3)
console = c.watch("ams-1", "q")
need(console.flows(), "no windows came")
time.sleep(5)
need(len(console.windows[-1]["rows"]) == 2, "both sites didn't count beforehand")

wrong = c.at["fra"][:1 if CONTROL else 3]
for node in wrong:
    c.clock(node, STEP)
time.sleep(1.5)
ahead["fra"] = 0 if CONTROL else STEP
time.sleep(8)
opens = max(reply["open_from"] for _, source, _, status, reply in list(answers) if "fra" in source and status == 200) // 1000 - this_window()
say("fra's first open window lies", opens, "s ahead; its answers so far:", collections.Counter(answer[3] for answer in answers if "fra" in answer[1]))
need(CONTROL or opens > STEP - 20 or any(answer[3] == 422 for answer in answers), "fra's probes did not follow the step")
told = CONTROL or any(code == "clock-not-followed" for code, _ in c.problems("ams-1"))
ended.update(["fra-0", "fra-1"])
for thread in old:
    thread.join(20)
for node in wrong:
    c.clock(node, 0)
ahead["fra"] = 0
time.sleep(2)
for k in range(2):
    spawn(probe, "fra", f"fra-new-{k}")
time.sleep(60)

recent = [answer for answer in list(answers) if answer[0] > now() - 50_000 and "new" in answer[1]]
windows = console.windows[-20:]
without = [event for event in windows if "fra" not in [row["site"] for row in event["rows"]]]
say("fra's answers:", collections.Counter((status, status == 200 and bool(reply["late_windows"])) for _, _, _, status, reply in recent), [answer[3:] for answer in recent if answer[3] != 200][-1:])
say("the newest window:", windows[-1], "is", this_window() - console.last(), "s old")
say("status:", c.problems("ams-1"))
conclude(without and f"a minute after every clock was right again, {len(without)} of the last {len(windows)} windows have no row of fra, "
                     f"with missing_sources {sorted({event['missing_sources'] for event in without})} and left_out_sites {without[-1].get('left_out_sites')}"
         or not told and "`status` said nothing of the step"
         or c.behind(5) and f"results are stuck: {c.behind(5)}")
