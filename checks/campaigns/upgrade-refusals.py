#!/usr/bin/env python3
"""upgrade-refusals.py: run it in a release that checks/upgrades/releases.py has installed. A trio runs as an ordinary user, with a copy of that for each node.
What the manual says of refusals, canaries, the way back, the unit's process and the file `release` must hold, and no row may be lost meanwhile."""
from rig.asking import *

own_network()
SAME, NEXT, wrong = "9.0.1", "9.1.0", []
c = Cluster({"ams": 3}, TOTALS.replace("q AS", "q WITH (retention = '1 d') AS"))
OWN = c.braid("--version").stdout.split()[1]
for node in c.nodes:
    subprocess.run(f"cp -al {HOME}/ opt-{node} && mkdir -p {node}/data && chown -R nobody {node} cluster.key", shell=True, check=True)


def start(*nodes):
    for node in nodes:
        c.processes[node] = launch([f"{WORK}/opt-{node}/bin/braid", "node", "--cluster", "cluster.yaml", "--name", node, "--data", c.data(node)], node + ".log",
                                   {"BRAID_JAVA_OPTS": c.java, "LANG": "C"}, user="nobody", umask=0o077)


def releases():
    return [node.get("release") for node in c.api("nodes")[1]["nodes"]]


def expect(words, status, said, running):
    done = c.command("upgrade", *words.split(), "--wait", "40", timeout=200)
    if done.returncode != status or said not in done.stdout + done.stderr or not eventually(lambda: releases() == running, 20):
        wrong.append(f"`braid upgrade {words}` exits with {done.returncode}, should say '{said}', and leaves {releases()}")


def stop(node, how):
    process = c.processes.pop(node)
    process.send_signal(how), process.wait(30), time.sleep(2)
    left = [pid for pid in os.listdir("/proc") if pid.isdigit() and os.path.exists(f"/proc/{pid}/exe") and os.getpgid(int(pid)) == process.pid]
    if left or how == signal.SIGTERM and process.returncode != 143:
        wrong.append(f"{how.name} ends {node} with {process.returncode}, and leaves {left}")
    start(node), need(c.ready(node), node + " did not come back")


c.start = start
c.form()
probe, console = Probe(c, c.nodes, "p", lambda: [{"v": random.randrange(100)}], "s"), c.watch("ams-1", "q", this_window())
answer(c, "ams-2", "SELECT count(*) FROM q")
expect("9.9.9", 1, "not staged", [OWN] * 3)
os.rename(staged := f"opt-ams-3/releases/braid-{NEXT}", staged + ".away")
expect(NEXT, 1, "ams-3", [OWN] * 3)
os.rename(staged + ".away", staged)
expect(NEXT + " --canary ams-1", 1, "at once", [OWN] * 3)
expect(SAME + " --canary ams-2", 0, "Done", [OWN, SAME, OWN])
if not eventually(lambda: "mixed-releases" in str(c.problems()), 20): wrong.append("no mixed-releases")
answer(c, "ams-2", "SELECT count(*) FROM q"), stop("ams-2", signal.SIGTERM)
expect(SAME + " --canary ams-2,ams-3", 0, "Done", [OWN, SAME, SAME])
open(c.data("ams-3") + "/release", "w").write(OWN)  # As an editor may save it, with no newline.
stop("ams-3", signal.SIGKILL)
if not eventually(lambda: releases() == [OWN, SAME, OWN], 20): wrong.append(f"the file `release` was not followed: {releases()}")
expect(NEXT, 0, "all at once", [NEXT] * 3)
expect(OWN, 1, "Refused", [NEXT] * 3)
expect(SAME + " --force", 1, "Refused", [NEXT] * 3)
for words in (["status"], ["nodes", "list"], ["ok-to-stop", "ams-1"], ["catalog", "backup"], ["check-data", c.data("ams-1")]):
    c.command(*words)
open(c.data("ams-1") + "/release", "w").write(NEXT)
stop("ams-2", signal.SIGTERM), c.kill("ams-1"), time.sleep(2), start("ams-1")
if not c.ready("ams-1", seconds=30): wrong.append("ams-1 ignores a file `release` with no newline: " + c.log("ams-1")[-300:])
probe.stop()
rows = counted([probe])
shown = c.windows("ams-2", "q", min(rows), max(rows))
wrong += [(w, shown[w]) for w in rows if shown[w]["rows"] != [{"n": len(rows[w]), "total": sum(row["v"] for row in rows[w])}]][:3]
c.command("incidents")
conclude("\n".join(map(str, wrong)))
