#!/usr/bin/env python3
"""A DELETE calls a function whose class runs out of heap as it is initialised, and then one whose class runs out of stack. No node may end.
With --control the methods do so themselves."""
from rig import *

own_network()
jars = []
for name, failure in ("Heap", "table = new long[400_000_000];"), ("Stack", "deep(0);"):
    functions(name, f"""public class {name} {{ static long[] table; static long deep(long x) {{ return deep(x + 1) + 1; }}
        static {{ {"" if CONTROL else failure} }}
        @UserFunction public static long f(long x) {{ {failure if CONTROL else ""} return x; }} }}""")
    jars.append(os.path.abspath(shutil.move("functions.jar", name + ".jar")))
os.environ["BRAID_CLASSPATH"] = ":".join(jars)
c = Cluster({"ams": 3}, NUMBERS + "CREATE TABLE t (k BIGINT PRIMARY KEY);").form()
c.must("sql", "CREATE FUNCTION heap AS 'Heap.f'; CREATE FUNCTION stack AS 'Stack.f'; INSERT INTO t VALUES (1)")
wrong = []
for name, node in ("heap", "ams-2"), ("stack", "ams-3"):
    need(c.ready(*c.nodes), "a node did not return")
    say(name, "got", c.call(node, "/v1/sql", f"DELETE FROM t WHERE {name}(k) = 5"))
    time.sleep(2)
    if ended := list(c.exited()):
        wrong.append(f"{name} ended {ended}")
        c.start(*ended)
conclude("; ".join(wrong))
