#!/usr/bin/env python3
"""A pipeline `feed | braid agent` is stopped as by Ctrl-C or systemd, with a signal to all its processes, and is started again.
Each run's route must be withdrawn by then. --control signals the agent alone."""
from rig.feed import *

c = Cluster({"ams": 3}, ROUTES).form()
first, prefixes = this_window(), [f"10.0.{n}.0/24" for n in range(9)]


def changes():
    status, batches = c.export("ams-1", first, this_window(), "route_changes")
    return [(row["kind"], row["prefix"]) for batch in batches for row in batch["rows"]] if status == 200 else []


for prefix in prefixes:
    feed = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1, process_group=0)
    agent = subprocess.Popen([BRAID, "agent", "--format", "ris-live", "--to", c.urls(), "--source", "ris", "--spool", "spool"],
                             stdin=feed.stdout, env={**os.environ, "BRAID_JAVA_OPTS": TOOL}, process_group=feed.pid)
    at_end.extend([feed.kill, agent.kill])
    feed.stdin.write(announcement(prefix) + "\n")
    need(eventually(lambda: ("announce", prefix) in changes()), "the announcement was not saved")
    time.sleep(1)
    if CONTROL:
        agent.terminate()
    else:
        os.killpg(feed.pid, signal.SIGTERM)
    say("the agent exits", agent.wait(60))
saved = need(changes(), "the export failed")
# A later run may withdraw a route that an earlier one has kept.
kept = [old for old, new in zip(prefixes, prefixes[1:]) if ("withdraw", old) not in saved
        or (("withdraw", new) in saved and saved.index(("withdraw", old)) > saved.index(("announce", new)))]
say(saved)
verdict(int(bool(kept)), f"{len(kept)} of {len(prefixes) - 1} routes outlived a stop and the next start: {kept}")
