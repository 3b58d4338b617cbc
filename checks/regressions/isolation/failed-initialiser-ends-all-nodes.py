#!/usr/bin/env python3
"""A function's class fails as it is initialised. In a DELETE it calls System.exit, and in a query it throws a ServiceConfigurationError.
No node may end. With --control both classes throw an IllegalStateException."""
from rig import *

own_network()
jars = []
for name, failure in ("Exits", "System.exit(3)"), ("Throws", 'throw new java.util.ServiceConfigurationError("no provider")'):
    functions(name, f"""public class {name} {{ static {{ if (true) {"throw new IllegalStateException()" if CONTROL else failure}; }}
        @UserFunction public static long f(long x) {{ return x; }} }}""")
    jars.append(os.path.abspath(shutil.move("functions.jar", name + ".jar")))
os.environ["BRAID_CLASSPATH"] = ":".join(jars)
c = Cluster({"ams": 3}, NUMBERS + "CREATE TABLE t (k BIGINT PRIMARY KEY);").form()
c.probe("ams")
c.must("sql", "CREATE FUNCTION exits AS 'Exits.f'; CREATE FUNCTION fails AS 'Throws.f'; INSERT INTO t VALUES (1)")
wrong = []
for sql in "DELETE FROM t WHERE exits(k) = 5", "CREATE QUERY q AS SELECT SUM(fails(x)) AS v FROM measurements":
    need(c.ready(*c.nodes), "a node did not return")
    say(sql, "got", c.call("ams-2", "/v1/sql", sql)[0])
    time.sleep(8)
    if ended := list(c.exited()):
        wrong.append(f"{sql} ended {ended}")
        c.start(*ended)
conclude("; ".join(wrong))
