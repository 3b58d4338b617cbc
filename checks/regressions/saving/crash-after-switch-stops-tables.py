#!/usr/bin/env python3
"""a-1's seats go to a-4. One of the members that stay crashes after the switch, while a-4 still copies the history. Four of five nodes
run on their own disks, so tables and exports must go on, and the spare must get the dead member's seat. In the control the copy ends first."""
from rig.asking import noise
from rig.layout import *

c = Cluster({"a": 5}, TOTALS, patience=25).form()
probes = [Probe(c, c.nodes[:], f"p{k}", one_row, "s") for k in range(6)]
console = Console(c, "a-4", "q")
c.must("sql", "CREATE TABLE owners (k BIGINT, who VARCHAR, PRIMARY KEY (k));")
for part in range(20):
    c.must("sql", "INSERT INTO owners VALUES " + ", ".join(f"({100 * part + k}, '{noise(2000)}')" for k in range(100)))
first = this_window()
time.sleep(12)
need(console.flows() and may_stop(c, "a-2"), "the cluster did not settle")
placer = need(eventually(c.placer), "no placer")
victim, stayer = ("a-3", "a-2") if placer == "a-2" else ("a-2", "a-3")
spawn(lambda: eventually(lambda: c.api("nodes/a-1/replace", {"with": "a-4"}, at=placer)[0] == 200, 60, 1))
need(eventually(lambda: c.log("a-4").count("Merged with") == 2, 60, 0.005), "a-4 did not get the seats")
if CONTROL:
    time.sleep(3)
    need(may_stop(c, victim), "the copy did not end")
c.kill(victim)
crashed = now()


def failures():
    replies = {"INSERT": c.call(stayer, "/v1/sql", "INSERT INTO owners VALUES (-1, 'x')"),
               "reading the table": c.call(stayer, "/v1/select", "SELECT count(*) FROM owners"),
               **{"the export at " + node: c.export(node, first, first + 1) for node in (stayer, "a-4")}}
    return {what: reply for what, reply in replies.items() if reply[0] != 200}


lent = eventually(lambda: victim not in (members(c, "a") or [victim]), 50, 1)
failed = failures() and failures()
say(c.problems())
conclude((failed or not lent) and f"{(now() - crashed) // 1000} s after the crash of {victim} alone, the trio is {sorted(members(c, 'a'))}, and these fail: {failed}")
