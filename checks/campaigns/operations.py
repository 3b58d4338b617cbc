#!/usr/bin/env python3
"""operations.py SEED SECONDS: drawn suspensions, resumes, replacements, drains, splits and deaths, over tables whose input expires.
"""
import sys
from rig import *
from rig.mixed import *

draw, seconds = random.Random(int(sys.argv[1])), int(sys.argv[2])
regions = {"ams": "europe", "nyc": "america", "tyo": "asia"}
FEEDS = "WITH (regional_feeds = 'always')"
options = lambda q: FEEDS if q in ("cnt", "tab") else ""
c = Cluster({"ams": dict(nodes=3), "nyc": dict(nodes=1, region="america"), "tyo": dict(nodes=1, region="asia", consoles=False)}, HEAD + "".join(text(q, 0, options(q)) for q in TEXTS), ["m"], patience=5, retention="60s")
c.form()
sources = probes(c, regions)
consoles = [Console(c, n, q) for n in ("ams-1", "nyc-1") for q in (*TEXTS, "tab.america", "cnt.europe", "tab.asia")]
need(all(x.flows() for x in consoles), "no windows")
time.sleep(75)
suspended, drained, end, version = set(), set(), time.time() + seconds, 0


def order(*words, **more):
    status, reply = c.api(*words, seconds=5, **more)
    say(words[0], status, str(reply)[:260])
    return status == 200


def may_stop(node):
    return all("serve the consoles at nyc" in reason for reason in c.api("ok-to-stop?nodes=" + node)[1].get("reasons", ["no answer"]))


while time.time() < end:
    step = draw.choice(["site"] * 3 + ["replace"] * 2 + ["drain", "slice", "restart", "wait", "placer"])
    if step == "site":
        site = draw.choice(["nyc", "tyo"])
        if order(f"sites/{site}/" + ("resume" if site in suspended else "suspend"), ""):
            suspended ^= {site}
    elif step == "replace":
        version, q = version + 1, draw.choice(["reg", "reg", "tab", "cnt"])
        order("queries", text(q, version, options(q)))
    elif step == "drain":
        node = draw.choice(list(drained or c.ports))
        if order(f"nodes/{node}/" + ("undrain" if node in drained else "drain"), ""):
            drained ^= {node}
    elif step == "slice":
        order("slices/" + draw.choice(["reg", "tab"]), {"stage": 1, "slices": draw.choice([1, 2, 3])}, "PUT")
    elif step == "wait":
        time.sleep(35)
    else:
        node = draw.choice(list(c.ports))
        if step == "placer":
            node = c.api("status")[1]["placer"]
            version += 1
            spawn(lambda: order("queries", text("reg", version), at=random.choice([n for n in c.ports if n != node])))
            time.sleep(draw.random())
        elif not eventually(lambda: may_stop(node) or time.sleep(2), 25):
            say("MAY NOT STOP", node, c.api("ok-to-stop?nodes=" + node))
            continue
        c.kill(node)
        empty = step == "restart" and draw.random() < 0.5
        say(step, node, "empty" * empty)
        c.wipe(*[node] * empty)
        c.start(node)
        c.ready(node)
    time.sleep(draw.choice([1, 4, 8]))
    report(sources, consoles, regions)
    if c.exited():
        verdict(1, f"exited: {c.exited()}")
for site in suspended:
    order(f"sites/{site}/resume", "")
time.sleep(45)
c.command("status")
for x in consoles[:7]:
    say(x.query, x.windows[-1])
verdict(*((1, "wrong windows") if report(sources, consoles, regions) else (0, "no window was wrong")))
