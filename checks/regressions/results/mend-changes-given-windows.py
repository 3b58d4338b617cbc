#!/usr/bin/env python3
"""A query stops just as every node restarts, and is mended with another text. No window that a console had may change.
See mend-changes-given-windows.md."""
from rig import *

functions("Bad", "public class Bad { @UserFunction public static long risky(long x) { if (x < 0) System.exit(3); return x; } }")


def create(name):
    c.must("queries", f"CREATE FUNCTION risky AS 'Bad.risky'; CREATE QUERY {name} AS SELECT SUM(risky(x)) AS before_mend FROM measurements;")
    console = c.watch("ams-1", name)
    need(eventually(lambda: len(console.windows) > 5), "no windows flow")
    return console


def await_stop(name):
    need(c.ready(*c.nodes) and eventually(lambda: c.must("queries/" + name)["state"] == "stopped"), name + " did not stop")


def restart(**environment):
    c.kill(*c.nodes)
    c.start(*c.nodes, **environment)


def mend(name, console, gap):
    had = {event["window"]: event["rows"] for event in console.windows}
    text = f"CREATE OR REPLACE QUERY {name} AS SELECT COUNT(*) AS after_mend FROM measurements;"
    status, reply = c.api("queries", text)
    gap = gap and status == 409 and "jar" in reply["error"]  # Only a mend that had to be forced may leave one.
    first = (reply if status == 200 else c.must("queries?force=true" if gap else "queries", text))["queries"][0]["first_window"]
    c.windows("ams-2", name, first, first + 3)
    for node in c.nodes:
        again = c.windows_in_time(node, name, min(had), first + 3, 8)
        if changed := [window for window in had if window in again and again[window]["rows"] != had[window]]:
            bug(f"windows {changed} of {name} have changed at {node}")
        refusal = first + 3 not in again and c.call(node, f"/v1/queries/{name}/windows?from={max(again) + 1}", timeout=5)
        say(name, "had up to", max(had), "; the new text begins at", first, ";", node, "gives up to", max(again), refusal or "")
        if refusal and not (gap and refusal[0] == 410 and refusal[1]["oldest_window"] == first):
            bug(f"{name} breaks off after window {max(again)} at {node}: {refusal}")
    if c.exited():
        bug(f"the mend of {name} ended {c.exited()}")


c = Cluster({"ams": 3}, NUMBERS).form()
c.probe("ams")
console = create("exits")
spawn(c.call, "ams-1", "/v1/streams/measurements/batches", {"source": "hand", "rows": [{"k": 1, "x": -1}]})
await_stop("exits")
restart()  # The exit itself once did this. exit-beside-restart-skips-windows restarts them before the stop.
await_stop("exits")
mend("exits", console, gap=False)

consoles = {name: create(name) for name in ("restored", "lost")}
restart(BRAID_CLASSPATH="")
for name in consoles:
    await_stop(name)
mend("lost", consoles["lost"], gap=True)
restart()
await_stop("restored")
mend("restored", consoles["restored"], gap=False)
fine("no window changed, and only the text that could not run left a gap")
