#!/usr/bin/env python3
"""A node that couldn't read its changed secret file never tries again once the file's owner or mode is mended, so a deleted key's tokens go on working.
Needs root and setpriv: the nodes run as nobody, as they run as braid under deploy/braid.service."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;"
need(os.geteuid() == 0 and shutil.which("setpriv"), "needs root and setpriv")
NOBODY = 65534
c = Cluster({"ams": {}}, SQL, ["m"], patience=5)
os.chmod(WORK, 0o755)


def install(keys, pause=0):
    """As root with umask 077: write, move into place, and give it to the nodes' group."""
    with open(os.open("new.key", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
        file.write("".join(keys))
    os.rename("new.key", "cluster.key") if pause else None
    time.sleep(pause)
    name = "cluster.key" if pause else "new.key"
    os.chown(name, 0, NOBODY)
    os.chmod(name, 0o640)
    os.rename(name, "cluster.key")
    time.sleep(6)


old, new, old_token = open("cluster.key").read(), c.braid("keygen").stdout, c.token
install([old])
for node in c.ports:
    os.mkdir(node)
    os.chown(node, NOBODY, NOBODY)
    c.processes[node] = subprocess.Popen(
        ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups", HOME + "/bin/braid", "node", "--cluster", "cluster.yaml", "--name", node, "--data", node],
        cwd=WORK, env={**os.environ, "BRAID_JAVA_OPTS": "-Xmx384m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"},
        stdout=open(node + ".log", "a"), stderr=subprocess.STDOUT)
need(eventually(lambda: c.exited() or c.ready(*c.ports, seconds=1), 120) and not c.exited(), "the cluster did not form: " + c.log("ams-1")[-300:])
install([old, new])
install([new, old])
c.token = c.braid("token", "--cluster", "cluster.yaml", "--role", "admin").stdout.strip()
need(all(c.call(n, "/v1/queries")[0] == 200 for n in c.ports), "the new key doesn't work")
say("step 3: the old key is deleted" + ("" if CONTROL else "; chgrp and chmod follow 4 s after the file"))
install([new], pause=0 if CONTROL else 4)
need(subprocess.run(["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups", "cat", "cluster.key"], capture_output=True, text=True).stdout == new,
     "the nodes' user can't read the file")
answers = lambda: {n: c.call(n, "/v1/queries", token=old_token)[0] for n in c.ports}
if eventually(lambda: set(answers().values()) == {401}, 40):
    verdict(0, "the deleted key's token gets 401 everywhere")
c.command("status")
say("ams-1 logged:", [line for line in c.log("ams-1").splitlines() if "eload" in line])
verdict(1, f"45 s after the file was mended, the deleted key's admin token gets {answers()}")
