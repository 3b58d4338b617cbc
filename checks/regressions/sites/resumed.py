"""Three sites. The probes of fra have lost their network, so it seals nothing, and is suspended."""
from rig import *

text = lambda v: f"CREATE OR REPLACE QUERY q AS SELECT site, COUNT(*) + 0 * {v} AS n FROM measurements GROUP BY site ORDER BY site;"


def order(c, path, body=""):
    status, reply = c.call("ams-1", "/v1/" + path, body)
    say(path, status, str(reply)[:220])
    need(status == 200, path + " was refused")


def newest(c):
    window = c.seen["ams-1", "q"][-1]
    say("the newest window is", now() // 1000 - window["window"], "s old, and leaves out", window.get("left_out_sites"), c.statuses["ams-1", "q"])
    return window


def begin(c, suspended):
    c.at = {site: [nodes[0]] for site, nodes in c.at.items()}
    for site in c.at: c.probe(site)
    c.watch("ams-1", "q"); need(c.flowing(), "no windows"); time.sleep(3)
    c.quiet.add("fra"); time.sleep(6)
    order(c, f"sites/{suspended}/suspend")
    need(c.flowing(30), "no windows after the suspension"); time.sleep(3); newest(c)


cluster = lambda: Cluster({"ams": 3, "fra": {"nodes": 1, "consoles": False}, "lon": {"nodes": 1, "consoles": False}}, NUMBERS + text(0), places=PLACES)
