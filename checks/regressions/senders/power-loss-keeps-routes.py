#!/usr/bin/env python3
"""The agent spools 20 announcements while its link is cut, and its machine loses power three seconds later. Its next run sends them,
and hears that their session is down. It must withdraw them. --control kills the agent, and keeps the power on."""
from rig import *

own_network()
subprocess.run("truncate -s 64M disk.img && mkfs.ext4 -q disk.img && mkdir disk && mount -o loop disk.img disk", shell=True, check=True)
c = Cluster({"ams": 3}, """CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR, peer VARCHAR);
CREATE QUERY routes AS SELECT kind, COUNT(*) AS n FROM LATEST(TABLE route_changes, DESCRIPTOR(ts), DESCRIPTOR(prefix, peer)) GROUP BY kind;""").form()
link = Link(c.ports.values())


def start(log):
    agent = tool(log, "agent", "--format", "ris-live", "--to", ",".join(link.urls), "--site", "ams", "--source", "a", "--spool", "disk/spool",
                 stdin=subprocess.PIPE, bufsize=0)
    need(eventually(lambda: "saved" in text_of(log)), "the agent did not start")
    return agent


def tell(agent, **data):
    agent.stdin.write(json.dumps({"type": "ris_message", "data": {"timestamp": this_window(), "host": "rrc00", "peer": "192.0.2.1", **data}}).encode() + b"\n")


announce = lambda agent, numbers: tell(agent, type="UPDATE", path=[64500], announcements=[{"prefixes": [f"10.0.{k}.0/24" for k in numbers]}])
agent = start("first.log")
announce(agent, range(10))
time.sleep(3)
link.cut()
time.sleep(1)
announce(agent, range(10, 30))
time.sleep(3)
os.killpg(agent.pid, signal.SIGSTOP)
if not CONTROL:
    c.fail_disk("disk")
kill(agent)
c.remount("disk")
link.heal()
agent = start("second.log")
tell(agent, type="RIS_PEER_STATE", state="down")
time.sleep(2)
agent.stdin.close()
status, window = agent.wait(60), this_window() + 2
print(text_of("second.log"))
table = {row["kind"]: row["n"] for row in c.windows("ams-1", "routes", window, window, 330)[window]["rows"]}
need(sum(table.values()) == 30, f"not all announcements were saved: {table}")
conclude(table.get("announce") and f"the session is down and the agent exited {status}, but the table has {table}")
