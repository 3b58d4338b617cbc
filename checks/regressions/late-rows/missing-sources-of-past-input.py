#!/usr/bin/env python3
"""One of three sources drops out for 2 s. A plain query must count it as missing in its first late window, and in no other.
Those that read the stream through LAGGED or LATEST alone must not, as docs/http.md says. --control: it doesn't drop out."""
from rig import *

SQL = """CREATE QUERY plain AS SELECT COUNT(*) AS n FROM measurements;
CREATE QUERY lagged AS SELECT COUNT(*) AS n FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '5' SECOND);
CREATE QUERY newest AS SELECT COUNT(*) AS n FROM LATEST(TABLE measurements, DESCRIPTOR(ts), DESCRIPTOR(k));"""


def scenario(c):
    for _ in range(2): c.probe("ams")
    for query in ("plain", "lagged", "newest"): c.watch("ams-1", query)
    need(c.flowing(), "no windows")
    until, late = now() - 1, set()
    for k in range(60):
        begin, until = until, now()
        status, reply = c.call("ams-1", "/v1/streams/measurements/batches", {"source": "feed", "from": begin, "until": until, "last": k == 59, "rows": [{"ts": begin, "k": 100 + k}]},
                               headers={"Braid-Failover-Ms": "500"})  # Two nodes hear no source, so it would otherwise get 10 s.
        need(status == 200, "a batch was refused")
        if k > 10: late.update(reply["late_windows"])
        time.sleep(2.5 if k == 20 and not CONTROL else 0.2)
    need(c.flowing(), "no windows afterwards")
    said = {query: [w["window"] for w in windows if w["missing_sources"]] for (_, query), windows in c.seen.items()}
    say("late windows in the receipts:", sorted(late), "; windows with missing_sources:", said)
    need(CONTROL or late, "the site did not give up on the source")
    expected = {"plain": sorted(late)[:1], "lagged": [], "newest": []}
    verdict(int(said != expected), f"the source is missing in {said}, and should be in {expected}")


Cluster({"ams": 3}, NUMBERS + SQL).run(scenario)
