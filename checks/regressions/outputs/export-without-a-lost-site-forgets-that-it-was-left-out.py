#!/usr/bin/python3
"""A site dies and is suspended. An export must then do --without-site, as its own refusal advises. `braid run` over it must name the site in
left_out_sites where the consoles' windows did. With --control the site is suspended alive, and exported with the others."""
from exporting import *

own_network()
SQL = "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;"
c = Cluster({"ams": 3, "lon": 3, "fra": dict(nodes=3, consoles=False)}, SQL, heap="256m").form()
for site in c.at:
    Probe(c, c.at[site], site, lambda: [{"v": 1}], stream="s")
time.sleep(3)
if not CONTROL:
    c.kill(*c.at["fra"])
need(eventually(lambda: c.command("site", "suspend", "fra", "--at", "ams-1").returncode == 0, 90, 3), "the site was not suspended")
console = Console(c, "ams-1", "q")
need(eventually(lambda: console.windows and console.windows[-1].get("left_out_sites")), "no window leaves the site out")
first = console.last()
time.sleep(8)
last = this_window() - 3
given = c.windows("ams-1", "q", first, last)
words = "export", "s", "s.jsonl", "--from", str(first), "--to", str(last), "--at", "ams-1"
done = c.command(*words)
if done.returncode:
    need("--without-site fra" in done.stderr, "the export failed otherwise")
    need(c.command(*words, "--without-site", "fra").returncode == 0, "the export failed")
computed = run(c, SQL, "q", "--input", "s=s.jsonl", "--from", first, "--to", last)
wrong = [w for w in computed if computed[w].get("left_out_sites") != given[w].get("left_out_sites")]
conclude(wrong and f"{len(wrong)} of {len(computed)} windows differ: the consoles got {given[wrong[0]]}, and braid run gives {computed[wrong[0]]}")
