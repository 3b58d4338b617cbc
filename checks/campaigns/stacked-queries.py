#!/usr/bin/env python3
"""Runs examples/lasting-incidents.sql on two console sites while a node is killed, and comes back on an empty disk.
Every window of open_incidents must follow from those of anomalies, and closed_incidents must have the one incident. It prints the delay that each level adds."""
import shutil
import statistics

from rig import *

LEVELS = ["anomalies", "open_incidents", "closed_incidents"]


def open_incidents(anomalies, window):
    scores = {}
    for earlier in range(window - 9, window + 1):
        for row in anomalies[earlier]["rows"]:
            scores.setdefault((row["region"], row["prefix"]), []).append(row["score"])
    rows = [{"region": region, "prefix": prefix, "bad_seconds": len(seen), "score": max(seen)} for (region, prefix), seen in scores.items() if len(seen) >= 5]
    return sorted(rows, key=lambda row: (-row["score"], row["region"], row["prefix"]))


class Timed(Console):
    def take(self, kind, data):
        if kind == "window":
            data["delay"] = now() - 1000 * (data["window"] + 1)
        super().take(kind, data)


def scenario(c):
    ping = {"target": "10.0.0.1", "rtt_us": 1000}
    for site in "ab":
        Probe(c, c.names(site), "probe-" + site, lambda: [ping, {"target": "10.1.0.1", "rtt_us": 1000}] * 2, "measurements")
    status, reply = c.api("sql", text_of(HOME + "/examples/lasting-incidents.sql"))
    need(status == 200, f"the example got {status} {reply}")
    first = max(query["first_window"] for query in reply["queries"])
    consoles = {(node, query): Timed(c, node, query, first) for node in ("a-1", "b-1") for query in LEVELS}
    time.sleep(25)

    ping["rtt_us"] = 9000
    time.sleep(4)
    c.kill("a-2")
    time.sleep(8)
    ping["rtt_us"] = 1000
    shutil.rmtree(c.data("a-2"))
    c.start("a-2")
    time.sleep(30)
    last = this_window()
    for console in consoles.values():
        need(console.flows(), f"{console.query} has stopped at {console.node}")

    seen = {key: {event["window"]: event for event in console.windows if event["window"] <= last} for key, console in consoles.items()}
    wrong = []
    for query in LEVELS:
        copies = [seen["a-1", query], seen["b-1", query], c.windows("a-2", query, first, last)]
        if any([copy[window]["rows"] for window in range(first, last + 1)] != [event["rows"] for event in copies[0].values()] for copy in copies):
            wrong.append(f"the nodes differ on {query}")
        added = sorted(event["delay"] - seen[node, "anomalies"][window]["delay"] for node in ("a-1", "b-1") for window, event in seen[node, query].items() if window > first + 10)
        late = sum(event["late"] for window, event in copies[0].items() if window > first + 10)
        say(f"{query}: {late} late; after anomalies by {statistics.median(added)} ms at the median, and {added[-1]} at most")
    anomalies, opened, closed = (seen["a-1", query] for query in LEVELS)
    wrong += [f"open_incidents has {opened[window]['rows']} in {window}" for window in range(first + 9, last + 1) if opened[window]["rows"] != open_incidents(anomalies, window)]
    spell = [window for window, event in opened.items() if event["rows"]]
    need(spell, "no incident opened")
    expected = {"region": "europe", "prefix": "10.0.0.0/24", "opened": 1000 * spell[0], "last_open": 1000 * spell[-1],
                "worst_score": max(opened[window]["rows"][0]["score"] for window in spell)}
    rows = [row for event in closed.values() for row in event["rows"]]
    if rows != [expected]:
        wrong.append(f"closed_incidents has {rows}, and not {expected}")
    if c.api("queries/anomalies", method="DELETE")[0] != 409:
        wrong.append("anomalies could be dropped")
    conclude("; ".join(wrong[:5]))


Cluster({"a": 3, "b": 3}, text_of(HOME + "/examples/lanternet.sql")).run(scenario)
