#!/usr/bin/env python3
"""A second site is added. Once the logs have expired, a query with an allowed lateness starts in raw history from before that. It must give
every window. --control: the query has no allowed lateness."""
from rig.asking import *

c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT) WITH (retention = '1 d');", retention="1m").form()
probes = [Probe(c, c.names("ams"), "p-ams", lambda: [{"v": 1}], "s")]
first = this_window() + 3
time.sleep(20)
c.add_site("fra", 3, consoles=False)
c.save()
need(c.command("site", "add", "fra").returncode == 0, "not added")
c.form(*c.names("fra"))
save(c, "fra", [{"v": 0}])
opened = this_window()
probes.append(Probe(c, c.names("fra"), "p-fra", lambda: [{"v": 1}], "s"))
for site in ("fra", "ams"):
    c.await_expiry(site, "s", opened + 5)
last = this_window() - 15
expected = collections.Counter(row["ts"] // 1000 for p in probes for batch, status, _ in list(p.sent) if status == 200 for row in batch["rows"])
answer(c, "ams-3", "SELECT count(*) FROM s")

text = "CREATE QUERY again " + "WITH (allowed_lateness = '10 s') " * (not CONTROL) + "AS SELECT SUM(v) AS n FROM s;"
made = c.command("query", "create", "-", "--from", str(first), text=text)
need(made.returncode == 0, "not created")
console = c.watch("ams-3", "again", first)
console.reaches(last, 45)
given = {event["window"] for event in console.windows}
lacking = [window for window in range(first, last + 1) if window not in given]
again = c.request("ams-2", f"/v1/queries/again/windows?from={first}").status
say("fra opened at about", opened, "; problems:", c.problems(), "; status:", console.status)
need(not lacking or console.end or abs(lacking[0] - opened) < 20, "the replay is only slow")
conclude((lacking or again != 200) and f"the query began at {first} and fra at about {opened}; its console got {len(given)} windows and then {console.end}; its first window now gets {again}")
