#!/usr/bin/env python3
"""Three sentences of docs/recipes.md, each with a rule of its own. `seen` is that of the last bad second. An alert that is muted after its trouble stays muted
when its rule is deleted. A rule whose limit is changed, and changed back, counts the bad seconds of that limit again, and only then. With --control there is no later bad second, deletion or change back."""
from rig.customers import *

c = Cluster({"ams": 3}, RECIPE, heap="512m").form()
c.must("sql", "INSERT INTO holdings VALUES ('aurora', '10.0.0.0/16')")
NAMES = ["seen", "muted", "afresh"]
SLOW = {"seen": {0: 150, 1: 150, 20: 20 if CONTROL else 900}, "muted": {0: 150, 1: 150}, "afresh": {0: 150, 9: 150}}


def write(name, limit=100, until="NULL"):
    return c.must("sql", f"INSERT INTO rules VALUES ('aurora', '{name}', 'latency', '10.0.{NAMES.index(name)}.0/24', {limit}, NULL, 1, 2, {until})")["from_window"]


def measure():
    for second in range(27):
        wait_for(second - 4)
        rows = [dict(ts=1000 * (start + second), target=f"10.0.{n}.1", rtt_us=1000 * SLOW[name].get(second, 20)) for n, name in enumerate(NAMES)]
        need(not c.must("streams/measurements/batches", {"source": "probe", "rows": rows})["late_windows"], "a batch was late")


for name in NAMES:
    write(name)
start = this_window() + 6
wait_for = lambda second: time.sleep(max(0, start + second - time.time()))
spawn(measure)
wait_for(2)
write("afresh", 5000)
wait_for(5)
need(CONTROL or write("afresh") <= start + 9, "a change came too late")
wait_for(15)
write("muted", until="TIMESTAMP '2100-01-01 00:00:00'")
wait_for(20)
if not CONTROL:
    c.must("sql", "DELETE FROM rules WHERE name = 'muted'")
wait_for(26)
rows = {row["name"]: row for row in c.windows("ams-1", "customer_alerts", start, start + 26)[start + 26]["rows"]}
need({"seen", "muted"} <= set(rows), "the alerts did not open")
conclude([f"seen is {rows['seen']['seen']}"] * (rows["seen"]["seen"] != (150 if CONTROL else 900))
         + ["the deleted rule's alert is no longer muted"] * (not rows["muted"]["braid_muted"])
         + ["the earlier bad second counts wrongly"] * (("afresh" in rows) == CONTROL))
