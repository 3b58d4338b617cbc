#!/usr/bin/env python3
"""An agent with a wrong type in --columns starts while its site is down, and ends when the site is back and refuses its batches.
It is started again with the right columns, and must then save the topic's 20 records. --control leaves the site up."""
import re
from rig.topics import *

topic = Topic()
cluster = topic.cluster
topic.step("send", *range(1, 21))
if not CONTROL:
    cluster.kill(*cluster.nodes)
agent = topic.agent("--from-beginning", columns=COLUMNS.replace("BIGINT", "DOUBLE"))
if not CONTROL:
    eventually(lambda: agent.poll() is not None or "20 rows sent" in text_of(agent.log), 45)
    cluster.form()
need(eventually(lambda: agent.poll() is not None, 90), "the wrong columns were not refused")
topic.stop(agent)
need(not topic.saved(), "rows were saved with the wrong columns")
agent = topic.agent("--from-beginning")
topic.step("send", 21)
topic.await_saved(21, agent)
refused = agent.poll() == 2
topic.stop(agent)
saved = topic.saved()
if refused and not saved and not re.search("offset=[1-9]", topic.step("offsets")):
    fine("the mended agent refuses to go on, and its group has passed no record")
conclude(saved != list(range(1, 22)) and f"of the records 1 to 21, these are saved: {saved}. The mended agent said: {text_of(agent.log).strip()[-200:]!r}")
