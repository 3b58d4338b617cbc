#!/usr/bin/env python3
"""Two `origin` rules ask for two peers. Three peers each have a route from a wrong origin: to different parts of one rule's prefix, and from
different origins to the other's. Both must fire. With --control the peers all have the same route."""
from rig.customers import *

c = Cluster({"ams": 3}, RECIPE).form()
token = token_of(c, "aurora")
c.probe("ams")
c.must("sql", "INSERT INTO holdings VALUES ('aurora', '10.0.0.0/8')")
granted(c, token, "sql", "INSERT INTO rules (customer, name, kind, prefix, origin_as, places) VALUES "
        "('aurora', 'parts', 'origin', '10.1.0.0/22', 64500, 2), ('aurora', 'origins', 'origin', '10.2.0.0/24', 64500, 2)")
c.windows("ams-1", "customer_alerts", this_window(), this_window() + 1)
routes = []
for peer in range(3):
    k = 0 if CONTROL else peer
    routes += [dict(peer=f"peer-{peer}", kind="announce", prefix=f"10.1.{k}.0/24", origin_as=64666),
               dict(peer=f"peer-{peer}", kind="announce", prefix="10.2.0.0/24", origin_as=64666 + k)]
say(c.must("streams/route_changes/batches", {"source": "bgp", "rows": routes}))
fired = {row["name"] for row in rows_in_events(c, token, "customer_alerts", this_window(), this_window() + 12)}
silent = sorted({"parts", "origins"} - fired)
conclude(silent and f"three peers saw a wrong origin for 12 s, and two were asked for, but these rules never fired: {silent}")
