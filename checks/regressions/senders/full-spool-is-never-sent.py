#!/usr/bin/env python3
"""The agent's link is cut until its spool fills the disk. The link heals, and the agent is started again, three times.
It must send the spool, which would also free the disk. --control has a disk that doesn't fill."""
from rig import *

own_network()
os.mkdir("disk")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=" + ("64m" if CONTROL else "256k"), "tmpfs", "disk"], check=True)
c = Cluster({"ams": 3}, TOTALS).form()
link, first = Link(c.ports.values()), this_window()
agent = lambda log, **more: tool(log, "agent", "--format", "jsonl", "--stream", "s", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR",
                                 "--to", ",".join(link.urls), "--site", "ams", "--source", "a", "--spool", "disk/spool", **more)
running = agent("first.log", stdin=subprocess.PIPE, bufsize=0)
need(eventually(lambda: "saved" in text_of("first.log")), "the agent did not start")
link.cut()
for v in range(200):
    try:
        running.stdin.write(b'{"v": %d}\n' % v)
    except BrokenPipeError:
        break
    time.sleep(0.1)
kill(running)
say("the first run exits", running.returncode, text_of("first.log")[-300:])
waiting = lambda: len(glob.glob("disk/spool/*/*.batch"))
need(waiting() > 20, "the spool has no backlog")
link.heal()
exits = [agent("later.log").wait(90) for _ in range(3)]
print(text_of("later.log"))
if waiting():
    bug(f"three runs with a sound link exit {exits}, and {waiting()} batches are still unsent: {text_of('later.log').splitlines()[-1]}")
status, batches = c.export("ams-1", first, this_window())
saved = {row["v"] for batch in need(status == 200 and batches, "no export") for row in batch["rows"]}
conclude(not saved >= set(range(50)) and f"the spool is empty, but only {len(saved)} rows are saved")
