#!/usr/bin/env python3
"""Twelve classes of Java functions, one of which takes 8 s to set up, run beside a plain query. Then HANGS queries hang at once.
Every sound query must give right windows throughout and never stop, and those that hang must stop. It prints the sound ones' worst delays."""
from rig import *

CLASSES, HANGS = 12, int(os.environ.get("HANGS", 9))
functions("F", "public class F {\n" + "".join(
    f"public static class C{i} {{ static {{ nap({8000 * (i == 0)}); }} @UserFunction public static long f(long v) {{ return v * {i + 2}; }} }}\n" for i in range(CLASSES)) + """
  static void nap(long millis) { try { Thread.sleep(millis); } catch (InterruptedException e) {} }
  @UserFunction public static long hang(long v, long which) { while (v < 0) nap(1000); return v + which; } }""")
SOUND = {"plain": ("v", 1), **{f"q{i}": (f"f{i}(v)", i + 2) for i in range(CLASSES)},
         "all_of_them": (" + ".join(f"f{i}(v)" for i in range(CLASSES)), sum(range(2, CLASSES + 2)))}


def scenario(c):
    for i in range(CLASSES): c.must("sql", f"CREATE FUNCTION f{i} AS 'F$C{i}.f';")
    c.must("sql", "CREATE FUNCTION hang AS 'F.hang';")
    made = c.must("queries", "".join(f"CREATE QUERY {name} AS SELECT SUM({call}) AS total FROM m;\n" for name, (call, _) in SOUND.items()) +
                  "".join(f"CREATE QUERY h{i} AS SELECT SUM(hang(v, {i})) AS total FROM bad;\n" for i in range(HANGS)))
    first = max(query["first_window"] for query in made["queries"])
    probes = [Probe(c, c.nodes, f"p{i}", lambda: [{"v": random.randrange(1000)}]) for i in range(2)]
    consoles = [Console(c, random.choice(c.nodes), name, first) for name in SOUND]
    states = lambda: {query["name"]: query["stopped_because"] for query in c.must("queries")["queries"] if query["state"] == "stopped"}

    def phase(name, since):
        flows = all(console.flows(100) for console in consoles)
        delays = {k.query: max([e["got"] - 1000 * (e["window"] + 1) for e in k.windows if e["window"] >= since], default=None) for k in consoles}
        say(name, "worst delays:", delays, "JVMs:", [len(children(p)) for p in c.processes.values()])
        if stopped := {name: why for name, why in states().items() if name in SOUND}: bug(f"sound queries stopped {name}: {stopped}")
        if not flows: bug(f"sound queries don't flow {name}: {c.problems()}")

    time.sleep(20); phase("at the start", first)
    since = this_window(); time.sleep(15); phase("when warm", since)
    since = this_window()
    need(c.send(c.nodes, {"source": "once", "rows": [{"v": -1}]}, stream="bad")[0] == 200, "the bad row was not saved")
    all_stop = eventually(lambda: len(states()) >= HANGS, 420, 2)
    say(len(states()), "queries had stopped after", this_window() - since, "s")
    phase("beside the hangs", since)
    rows, last = counted(probes), this_window() - 4
    wrong = [e for k in consoles for e in k.windows if e["window"] <= last and e["rows"] != [{"total": SOUND[k.query][1] * sum(r["v"] for r in rows[e["window"]]) if rows[e["window"]] else None}]]
    say(sum(len(k.windows) for k in consoles), "windows; nodes that exited:", c.exited())
    conclude(wrong[:3] or c.exited() or not all_stop and "queries that hang still run")


Cluster({"a": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE STREAM bad (ts TIMESTAMP NOT NULL, v BIGINT);").run(scenario)
