#!/usr/bin/env python3
"""An agent's feed announces a route, and a minute later fails. The route must leave a table, but `anomalies` must count no routing change.
--control: the feed doesn't fail."""
from rig import *

ROUTES = """CREATE QUERY announced AS WITH changes AS (SELECT ts, prefix, kind FROM route_changes)
SELECT prefix FROM LATEST(TABLE changes, DESCRIPTOR(ts), DESCRIPTOR(prefix)) WHERE kind = 'announce';"""
UPDATE = {"type": "UPDATE", "peer": "192.0.2.1", "path": [64500], "announcements": [{"next_hop": "192.0.2.1", "prefixes": ["10.0.0.0/8"]}]}


def scenario(c):
    def rows(query):
        window = this_window() + 3
        return c.windows("a-1", query, window, window)[window]["rows"]

    agent = tool("agent.log", "agent", "--format", "ris-live", "--to", c.urls(), "--spool", "spool", stdin=subprocess.PIPE, text=True, bufsize=1)
    print(json.dumps({"type": "ris_message", "data": {"timestamp": time.time(), **UPDATE}}), file=agent.stdin)
    ping = {"target": "10.0.0.1", "rtt_us": 1000}
    Probe(c, c.nodes, "p", lambda: [ping] * 3, "measurements")
    need(eventually(lambda: rows("announced")), "the route is not in the table")
    time.sleep(60)
    if not CONTROL: print(json.dumps({"type": "ris_error", "data": {"message": "too slow"}}), file=agent.stdin)
    ping["rtt_us"] = 5000
    anomaly, table = need(rows("anomalies"), "no anomaly")[0], rows("announced")
    verdict(int(anomaly["route_changes"] > 0 or bool(table) != CONTROL), f"the table has {table}, and the anomaly is {anomaly}")


Cluster({"a": 3}, text_of(HOME + "/examples/lanternet.sql") + ROUTES).run(scenario)
