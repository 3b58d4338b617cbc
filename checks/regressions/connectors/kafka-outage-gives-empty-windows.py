#!/usr/bin/python3
"""A site's only source is a Kafka agent. It is cut off from the site for 20 s, while records keep coming, and the site holds its windows.
None may then be shown as empty with no source missing. --control has no cut."""
from rig.far_topics import *

t = FarTopic()
console, agent, producer = Console(t.cluster, "ams-1", "q"), t.agent("--from-beginning"), Producer(t.kafka)
producer.flow()
t.await_saved(producer.count + 500, agent)
need(console.flows(30), "no windows")
first = this_window()
if not CONTROL:
    t.site_link.cut()
time.sleep(20)
held = this_window() - console.last()
t.site_link.heal()
need(console.flows(60), "the windows never came")
empty = [w["window"] - first for w in console.windows if w["window"] >= first and not w["missing_sources"] and not any(row["n"] for row in w["rows"])]
say(text_of(agent.log).splitlines()[-1])
conclude(empty and f"the site held {held} windows for the agent, and then gave {len(empty)} as empty, with no source missing, though each had about 45 records")
