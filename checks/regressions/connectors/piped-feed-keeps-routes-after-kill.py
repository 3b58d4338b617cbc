#!/usr/bin/env python3
"""An agent follows RIS Live on a pipe, is killed, and starts again with the same spool. --control gives it the same feed by a WebSocket."""
from rig.feed import *

c = Cluster({"ams": 3}, ROUTES).form()
feed, first = Feed(), this_window()


def start():
    agent = tool("agent.log", "agent", "--format", "ris-live", "--to", c.urls(), "--source", "ris", "--spool", "spool",
                 feed.url if CONTROL else "-", stdin=subprocess.PIPE, text=True, bufsize=1)
    return agent, feed.send if CONTROL else lambda text: agent.stdin.write(text + "\n")


def changes():
    status, batches = c.export("ams-1", first, this_window(), "route_changes")
    return [(row["kind"], row["prefix"]) for batch in batches for row in batch["rows"]] if status == 200 else []


for prefix in "192.0.2.0/24", "198.51.100.0/24":
    agent, send = start()
    send(announcement(prefix))
    need(eventually(lambda: ("announce", prefix) in changes()), "the announcement was not saved")
    time.sleep(8)
    kill(agent)
    time.sleep(2)
saved = need(changes(), "the export failed")
verdict(int(("withdraw", "192.0.2.0/24") not in saved), f"the two runs saved {saved}")
