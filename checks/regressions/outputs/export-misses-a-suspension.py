#!/usr/bin/env python3
"""A site is cut off from its peers and suspended, and the operator's host, which reaches every site, exports that span.
See export-misses-a-suspension.md. It needs a network namespace of its own. --control heals the cut before the export."""
from rig import *

need(text_of("/proc/self/net/dev").count(":") == 1, "run this in a network namespace of its own")
c = Cluster({site: dict(region="r-" + site, consoles=site != "ams") for site in ("ams", "fra", "lon")}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT site, COUNT(*) AS n FROM s GROUP BY site;", jit=True, patience=10).form()
time.sleep(4)
first = int(time.time())
for site in "ams", "fra", "lon":
    in_background(lambda site=site: c.call(site + "-2", "/v1/streams/s/batches", {"source": site, "rows": [{"v": 1}]}), 0.5)
time.sleep(3)


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


inside, outside = (",".join(str(p) for n, p in c.peers.items() if n.startswith("ams") == own) for own in (True, False))
nft("table inet cut { chain input { type filter hook input priority 0; "
    + "".join(f"udp sport {{{a}}} udp dport {{{b}}} drop; " for a, b in ((inside, outside), (outside, inside))) + "}; }\n")
time.sleep(12)
done = braid("site", "suspend", "ams", "--url", c.url("fra-1"))
need(done.returncode == 0, done.stdout + done.stderr)
time.sleep(5)
last = int(time.time()) - 3
live = c.windows("fra-1", "q", first, last)
need(live[last].get("left_out_sites"), "the site was not left out")
if CONTROL:
    nft("delete table inet cut\n")
    time.sleep(12)
exported = braid("export", "s", "s.jsonl", "--from", str(first), "--to", str(last))
ran = braid("run", "q.sql", "--input", "s=s.jsonl", "--from", str(first), "--to", str(last))
say("the tools said:", exported.returncode, exported.stdout, exported.stderr, ran.stderr)
if exported.returncode:
    verdict(0 if "placer" in exported.stderr else 2, exported.stderr)
differing = [(e["window"], live[e["window"]]["rows"], e["rows"]) for e in map(json.loads, ran.stdout.splitlines()) if e["rows"] != live[e["window"]]["rows"]]
verdict(1 if differing else 0, f"{len(differing)} windows differ; the first (window, cluster, run): {differing[:1]}")
