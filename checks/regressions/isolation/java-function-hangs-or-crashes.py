#!/usr/bin/env python3
"""Three queries call a function that never returns, and then one calls a function that ends the JVM with no shutdown.
See java-function-hangs-or-crashes.md. In the control both functions return."""
import glob
from rig import *

JAVA = """import dev.braid.operators.plan.UserFunction;
public class Bad {
    @UserFunction public static long hang(long x) { while (%s) java.util.concurrent.locks.LockSupport.parkNanos(1_000_000); return x; }
    @UserFunction public static long crash(long x) { if (%s) Runtime.getRuntime().halt(1); return x; }
}""" % (("x < 0",) * 2 if CONTROL else ("x > 0",) * 2)


def create(c, name, function):
    sql = f"CREATE QUERY {name} AS SELECT MAX({function}(rtt_us)) AS worst FROM measurements;"
    need(c.call("ams-1", "/v1/queries", f"CREATE FUNCTION {function} AS 'Bad.{function}'; {sql}")[0] == 200, "no query " + name)


def why_stopped(c, name):
    return next((str(end) for (_, query), end in c.ends.items() if query == name), "")


def scenario(c):
    c.probe("ams")
    c.watch("ams-1", "bystander")
    need(c.flowing(), "windows did not flow at first")
    for k in range(3):
        create(c, f"hangs{k}", "hang")
        c.watch("ams-1", f"hangs{k}")
    time.sleep(15)
    lags = [c.behind(0).get(("ams-1", "bystander"), 0) for _ in range(20) if not time.sleep(1)]
    hung = CONTROL or eventually(lambda: all("did not return" in why_stopped(c, f"hangs{k}") for k in range(3)), 60)
    say("the bystander's worst lag:", max(lags), "s; ended:", c.ends)
    if max(lags) > 10 or not hung:
        verdict(1, f"beside calls that never return, the bystander lagged by {max(lags)} s; ended: {c.ends}")

    create(c, "crashes", "crash")
    c.watch("ams-1", "crashes")
    deaths, quiet_from = 0, time.time()
    while time.time() - quiet_from < 20 and deaths <= 15:
        for node in c.nodes:
            if c.processes[node].poll() is not None:
                deaths, quiet_from = deaths + 1, time.time()
                c.start(node)
        time.sleep(0.5)
    flowing = eventually(lambda: ("ams-1", "bystander") not in c.behind(), 30)
    stopped = CONTROL or "Java function" in why_stopped(c, "crashes")
    verdict(0 if flowing and stopped else 1, f"{deaths} deaths; the bystander flows: {bool(flowing)}; {why_stopped(c, 'crashes')}")


own_network()
cluster = Cluster({"ams": 3}, LANTERNET + "CREATE QUERY bystander AS SELECT COUNT(*) AS n FROM measurements;")
open("Bad.java", "w").write(JAVA)
jdk = next(os.path.dirname(path) for path in glob.glob("/usr/lib/jvm/*/release") if 'JAVA_VERSION="25' in open(path).read())
subprocess.run([jdk + "/bin/javac", "-cp", HOME + "/build/lib/*", "Bad.java"], check=True)
subprocess.run([jdk + "/bin/jar", "cf", "bad.jar", "Bad.class"], check=True)
os.environ["BRAID_CLASSPATH"] = os.path.abspath("bad.jar")
cluster.run(scenario)
