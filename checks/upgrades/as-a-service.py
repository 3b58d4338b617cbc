#!/usr/bin/env python3
"""Upgrades three nodes that run the systemd unit's command, with no privileges and a read-only release. Their main processes must behave as before.

Usage: checks/upgrades/as-a-service.py DIR, where releases.py has installed or is to install the releases. The user nobody must be able to read it."""
import sys, os
from releases import NEXT, SAME, install

home = install(sys.argv[1])
from rig import *

UNIT = re.search(r"ExecStart=(.*)", text_of(home + "/deploy/braid.service"))[1]
NOBODY = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups", "--no-new-privs"]
c = Cluster({"a": 3}, TOTALS, jit=True)
c.home, own = home, c.braid("--version").stdout.split()[1]
wrong = []


def start(node):
    os.makedirs(c.data(node), exist_ok=True)
    subprocess.run(["chown", "-R", "nobody", WORK])
    words = UNIT.replace("/opt/braid", home).replace("/etc/braid", WORK).replace("/var/lib/braid", c.data(node)).replace("${BRAID_NAME}", node)
    c.processes[node] = launch(NOBODY + words.split(), node + ".log", {"BRAID_JAVA_OPTS": c.java, "HOME": "/nonexistent"}, cwd=c.data(node))


def members(node):
    """The processes of its session, as a unit's control group has them."""
    listed = subprocess.run(["ps", "-s", str(c.processes[node].pid), "-o", "pid=,stat=,comm="], capture_output=True, text=True).stdout
    return {int(pid): name for pid, state, name in map(str.split, listed.splitlines()) if state[0] != "Z"}


def expect(what, held):
    say("yes:" if held else "NO:", what)
    wrong.extend([what] * (not held))


def runs(version):
    return eventually(lambda: {node.get("release") for node in c.api("nodes")[1]["nodes"]} == {version}, 30)


def ends(node, pid, how, status):
    os.kill(pid, how)
    ended = c.processes[node].wait(20) == status and eventually(lambda: not members(node), 10)
    start(node)
    return c.ready(node) and ended


for node in c.nodes:
    start(node)
need(c.ready(*c.nodes), "the cluster did not form")
first = this_window() + 2
probe = Probe(c, c.nodes, "p", lambda: [{"v": 1}], "s")
missing = c.command("upgrade", "8.0.0")
expect("a release that isn't staged is refused", missing.returncode == 1 and "not staged" in missing.stdout)
expect("a path is refused", c.command("upgrade", "1/../../../../bin").returncode == 2)
for version in SAME, own, SAME:
    expect(version + " goes out", c.command("upgrade", version, timeout=300).returncode == 0 and runs(version))
expect("each main process lives on, beside one node", not c.exited() and all(sorted(members(node).values()) == ["bash", "java"] for node in c.nodes))
expect("SIGTERM to it ends the node, with 143", ends("a-1", c.processes["a-1"].pid, signal.SIGTERM, 143))
expect("SIGKILL to it ends the node", ends("a-2", c.processes["a-2"].pid, signal.SIGKILL, -9))
expect("the node's death ends it", ends("a-3", max(members("a-3")), signal.SIGKILL, 70))
expect("the same command starts the later release", runs(SAME))
expect("the switch is made", c.command("upgrade", NEXT, timeout=300).returncode == 0 and runs(NEXT))
back = c.command("upgrade", own)
expect("there is no way back from it", back.returncode == 1 and "a later release wrote it" in back.stdout)
expect("it outlasts a restart", ends("a-1", c.processes["a-1"].pid, signal.SIGTERM, 143) and runs(NEXT))
last = this_window()
windows = c.windows("a-1", "q", first, last)
time.sleep(2)
sent = collections.Counter(row["ts"] // 1000 for batch, status, receipt in list(probe.sent) for row in batch["rows"])
expect("every window has its rows", all(windows[window]["rows"][0]["n"] == sent[window] for window in range(first, last + 1)))
conclude(wrong)
