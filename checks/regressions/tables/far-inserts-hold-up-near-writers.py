#!/usr/bin/env python3
"""Nothing fails. At each of four sites, three clients insert rows with new keys, and one deletes an old row by a condition every few seconds.
At the two nearest sites, no INSERT may be refused, and most DELETEs must take under 2 s.
--control leaves out the DELETEs. RELEASE=DIR runs another built checkout."""
import itertools, statistics
from rig import *
from rig.wide import WideCluster

c = WideCluster({"ams": 1, **{site: dict(nodes=1, streams=[]) for site in ("nyc", "tyo", "los")}},
                NUMBERS + "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT);")
c.home = os.environ.get("RELEASE", HOME)
c.token = os.environ["BRAID_TOKEN"] = c.braid("token", "--role", "admin").stdout.strip()
c.form()
need("tyo-1" not in c.must("trios").get("table_trio", []), "the far node is in the table trio")
for node in c.nodes:
    need(c.api("sql", "DELETE FROM t WHERE v = 0; INSERT INTO t VALUES (0, 0)", at=node)[0] == 200, node + " takes no change")
keys, results, end = itertools.count(1), collections.defaultdict(list), time.time() + 30


def client(node, kind):
    while time.time() < end:
        key, began = next(keys), now()
        status, _ = c.call(node, "/v1/sql", f"INSERT INTO t VALUES ({key}, {key})" if kind == "INSERT" else f"DELETE FROM t WHERE v = {key - 60}", 40)
        results[node, kind].append((status, now() - began))
        time.sleep(random.uniform(0, 0.3 if kind == "INSERT" else 3))


for thread in [spawn(client, node, kind) for node in c.nodes for kind in 3 * ["INSERT"] + ["DELETE"] * (not CONTROL)]:
    thread.join()
for (node, kind), replies in sorted(results.items()):
    statuses, millis = zip(*replies)
    say(node, kind, dict(collections.Counter(statuses)), f"median {statistics.median(millis):.0f} ms, longest {max(millis)} ms")
refused = sum(status != 200 for status, _ in results["ams-1", "INSERT"] + results["nyc-1", "INSERT"])
usual = statistics.median([millis for _, millis in results["ams-1", "DELETE"] + results["nyc-1", "DELETE"]] or [0])
conclude((refused or usual > 2000) and f"at the nearest sites, {refused} INSERTs were refused, and the median DELETE took {usual:.0f} ms")
