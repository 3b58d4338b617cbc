#!/usr/bin/env python3
"""cuts.py SEED SECONDS: cuts, with deaths of table replicas, suspensions and resumes inside them. Run under `unshare --net`."""
import sys
from rig import *
from rig.mixed import *
draw, seconds = random.Random(int(sys.argv[1])), int(sys.argv[2])
TEXTS["glob"] = """WITH r AS (SELECT THIS_SECOND() AS ts, k, MAX(o) AS o FROM m GROUP BY k)
SELECT o, COUNT(*) + 0 * {v} AS n, SUM(k) AS s FROM LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(k)) GROUP BY o"""
regions = {"ams": "europe", "lon": "europe", "par": "europe"} if "one" in sys.argv else {"ams": "europe", "lon": "europe", "par": "america"}
c = Cluster({s: dict(nodes=3 if s == "ams" else 2, region=r) for s, r in regions.items()}, HEAD + "".join(text(q) for q in TEXTS), ["m"], patience=5, retention="60s")
c.form()
sources = probes(c, regions)
consoles = [Console(c, n, q) for n in ("ams-1", "lon-1", "par-1") for q in TEXTS]
need(all(x.flows() for x in consoles), "no windows")
def order(*words, **more):
    status, reply = c.api(*words, seconds=8, **more)
    say(words[0], status, str(reply)[:400])
    return status == 200
def holders(q, at):
    s, page = c.api(f"queries/{q}/explain", seconds=5, at=at)
    if not holders.said: say(json.dumps(page)[:1500])
    holders.said = True
    return [n for n in c.ports if f'"{n}"' in json.dumps([x for x in page.get("stages", [])[1:]])] if s == 200 else []
holders.said = False
time.sleep(85)
end, v = time.time() + seconds, 0
while time.time() < end:
    site = draw.choice(["lon", "par"])
    near = [n for n in c.ports if not n.startswith(site)]
    off = draw.random() < 0.35
    say("OFF" if off else "CUT", site, "placer", c.api("status")[1].get("placer"))
    c.kill(*c.names(site)) if off else c.cut(c.names(site))
    time.sleep(draw.choice([6, 16]))
    suspended, wiped = False, False
    for step in draw.sample(["kill", "kill", "suspend", "replace", "wait", "placer"], 4):
        at = draw.choice(near)
        if step in ("kill", "placer"):
            n = c.api("status", at=at)[1].get("placer") if step == "placer" else draw.choice([n for n in holders(draw.choice(["reg", "glob"]), at) if n in near] or near)
            if n not in near: continue
            empty = not wiped and n not in ("ams-1",) and draw.random() < 0.4
            wiped |= empty
            say("kill", n, "empty" * empty)
            c.kill(n); time.sleep(draw.choice([1, 16])); c.wipe(*[n] * empty)
            c.start(n); c.ready(n, seconds=15)
        elif step == "suspend":
            suspended = order(f"sites/{site}/suspend" + draw.choice(["", "?force=true"]), "", at=at)
        elif step == "replace" and suspended:
            v += 1; order("queries", text(draw.choice(["reg", "glob", "tab"]), v), at=at)
        elif step == "wait":
            time.sleep(20)
    say("heal", c.problems(at=near[0]))
    c.start(*c.names(site)) if off else c.heal()
    order(f"sites/{site}/resume", "", at=near[0])
    ok = eventually(lambda: all(now() // 1000 - x.last() < 3 and (x.windows[-1].get("partial") or not x.windows[-1].get("left_out_sites")) for x in consoles), 70)
    say("RECOVERED" if ok else "STUCK", c.problems(), {x.query: x.windows[-1].get("left_out_sites") for x in consoles})
    report(sources, consoles, regions)
    if c.exited(): verdict(1, f"exited: {c.exited()}")
    if not ok: c.command("status"); c.command("why-stale")
    eventually(lambda: not c.problems(), 20)
verdict(*((1, "wrong windows") if report(sources, consoles, regions) else (0, "no window was wrong")))
