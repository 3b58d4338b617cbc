#!/usr/bin/env python3
"""An agent follows RIS Live on a pipe, which ends, as when curl loses its connection. --control loses the same feed by a WebSocket."""
from rig.feed import *

PREFIX = "192.0.2.0/24"
c = Cluster({"ams": 3}, ROUTES).form()
feed, first = Feed(), this_window()


def changes():
    status, batches = c.export("ams-1", first, this_window(), "route_changes")
    return [(row["kind"], row["prefix"]) for batch in batches for row in batch["rows"]] if status == 200 else []


agent = tool("agent.log", "agent", "--format", "ris-live", "--to", c.urls(), "--source", "ris", "--spool", "spool",
             feed.url if CONTROL else "-", stdin=subprocess.PIPE, text=True, bufsize=1)
send = feed.send if CONTROL else lambda text: agent.stdin.write(text + "\n")
send(announcement(PREFIX))
need(eventually(lambda: ("announce", PREFIX) in changes()), "the announcement was not saved")
feed.away = True
agent.stdin.close()
eventually(lambda: ("withdraw", PREFIX) in changes(), 20)
saved = need(changes(), "the export failed")
verdict(int(("withdraw", PREFIX) not in saved), f"the agent saved {saved}; its exit status is {agent.poll()}")
