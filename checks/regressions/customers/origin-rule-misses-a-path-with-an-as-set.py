#!/usr/bin/env python3
"""A customer's prefix must come from AS64500. AS64666 announces a part of it, with a path that ends in the set {64667,64668}, and the agent sends that.
The rule must fire. With --control the path ends in 64667."""
from rig.customers import *

c = Cluster({"ams": 3}, RECIPE, heap="512m").form()
c.must("sql", "INSERT INTO holdings VALUES ('aurora', '10.0.0.0/16')")
first = c.must("sql", "INSERT INTO rules (customer, name, kind, prefix, origin_as) VALUES ('aurora', 'hijack', 'origin', '10.0.0.0/16', 64500)")["from_window"]
line = lambda prefix, path: f"BGP4MP|{this_window()}|A|192.0.2.1|64496|{prefix}|64496 {path}|IGP|192.0.2.1|0|0||NAG||\n"
open("updates.txt", "w").write(line("10.0.0.0/16", "64500") + line("10.0.1.0/24", "64666 " + ("64667" if CONTROL else "{64667,64668}")))
done = c.command("agent", "--format", "bgpdump", "--to", c.urls(), "--spool", "spool", "updates.txt")
need(done.returncode == 0, "the agent did not send the routes")
rows = [row for event in c.windows("ams-1", "customer_alerts", first, this_window() + 5).values() for row in event["rows"]]
verdict(int(not rows), f"the alert's first row is {rows[:1]}")
