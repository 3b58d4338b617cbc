#!/usr/bin/env python3
"""Nine queries' function hangs at once, beside a sound query whose class takes 8 s to set up. --control sends a row on which nothing hangs."""
from rig import *

functions("F", """public class F {
  static void nap(long millis) { try { Thread.sleep(millis); } catch (InterruptedException e) {} }
  public static class Slow { static { nap(8000); } @UserFunction public static long f(long v) { return 2 * v; } }
  @UserFunction public static long hang(long v, long which) { while (v < 0) nap(1000); return v + which; } }""")
c = Cluster({"a": 3}, """CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE STREAM bad (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE FUNCTION f AS 'F$Slow.f'; CREATE FUNCTION hang AS 'F.hang'; CREATE QUERY sound AS SELECT SUM(f(v)) AS total FROM m; CREATE QUERY plain AS SELECT SUM(v) AS total FROM m;
""" + "".join(f"CREATE QUERY h{i} AS SELECT SUM(hang(v, {i})) AS total FROM bad;" for i in range(9))).form()
Probe(c, c.nodes, "p", lambda: [{"v": 1}])
consoles = [Console(c, "a-1", name) for name in ("sound", "plain")]
time.sleep(25)
need(all(console.flows() for console in consoles), "no windows")
since = this_window()
need(c.send(c.nodes, {"source": "once", "rows": [{"v": 1 if CONTROL else -1}]}, stream="bad")[0] == 200, "the bad row was not saved")
time.sleep(40)
need(all(console.flows(240) for console in consoles), "the windows never came")
sound, plain = (max(e["got"] / 1000 - e["window"] - 1 for e in console.windows if e["window"] >= since) for console in consoles)
verdict(int(sound > plain + 30), f"the sound query was held for {sound:.0f} s, and one with no function for {plain:.0f} s")
