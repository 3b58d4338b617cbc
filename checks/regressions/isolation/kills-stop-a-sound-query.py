#!/usr/bin/env python3
"""One node is killed three times while a sound query calls a Java function. See kills-stop-a-sound-query.md.
--control stops the node with SIGTERM."""
import glob
from rig import *

functions("F", """public class F { @UserFunction public static long score(long x) {
    long h = x, end = System.nanoTime() + %d_000L; while (System.nanoTime() < end) Thread.onSpinWait(); return h %% 7; } }""" % int(os.environ.get("MICROS", 1000)))
c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE FUNCTION score AS 'F.score';"
            "CREATE QUERY sound AS SELECT SUM(score(v)) AS n FROM s;", jit=True, patience=10).form()
rows = [{"v": v} for v in range(50)]
in_background(lambda: any(c.call(n, "/v1/streams/s/batches", {"source": "p", "rows": rows}, timeout=2)[0] == 200 for n in c.nodes), 0.25)


def calling(node):
    """Only to choose the moment, which chance would otherwise do."""
    return any(thread_state == "R" for child in children(c.processes[node]) for thread_state in states_of(child, "function"))


def states_of(pid, thread):
    for path in glob.glob(f"/proc/{pid}/task/*/stat"):
        with contextlib.suppress(OSError):
            if f"({thread})" in (stat := text_of(path)):
                yield stat.rsplit(") ", 1)[1][0]


def await_call(nodes):
    end = time.time() + 40
    while time.time() < end:
        for node in nodes:
            if calling(node):
                return node
        time.sleep(0.01)


time.sleep(5)
victim = need(await_call(c.nodes[::-1]), "no node calls the function")
for _ in range(3):
    need(await_call([victim]), "the query has left the node")
    kill(c.processes[victim], signal.SIGTERM if CONTROL else signal.SIGKILL)
    say("ended", victim)
    c.start(victim)
need(c.ready(victim), "the node did not start")
time.sleep(12)
query = c.call("ams-1", "/v1/queries/sound")[1]
verdict(0 if query["state"] == "running" else 1, f"the query is {query['state']}: {query['stopped_because']}")
