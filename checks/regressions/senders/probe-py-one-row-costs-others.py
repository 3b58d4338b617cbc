#!/usr/bin/env python3
"""probe.py gets one row with NaN, as Python's json.dumps writes it; and its class gets rows with an ipaddress value.
--control makes those rows bad in a way that JSON can carry."""
from rig import *

cluster = Cluster({"ams": 3}, "".join(f"CREATE STREAM {s} (ts TIMESTAMP NOT NULL, v DOUBLE); CREATE QUERY q{s} AS SELECT COUNT(*) AS n FROM {s};" for s in "ab"), jit=True, patience=10).form()
time.sleep(3)
first, urls = int(time.time()), cluster.urls().split(",")
piped = subprocess.run([sys.executable, HOME + "/examples/probe.py", "p", "a", *urls], text=True, capture_output=True,
                       input='{"v": 1}\n' * 10 + json.dumps({"v": "x" if CONTROL else float("nan")}) + "\n" + '{"v": 1}\n' * 10)
say("piped:", piped.returncode, piped.stderr)
imported = launch([sys.executable, "-B", "-c", f"""
import sys, time, ipaddress; sys.path.insert(0, {HOME + "/examples"!r}); from probe import Probe
probe = Probe("p", "b", {urls!r}, {cluster.token!r})
for i in range(20):
    try:
        if i < 4: probe.add({{"v": {'"x"' if CONTROL else 'ipaddress.ip_address("192.0.2.7")'}}})
    except (TypeError, ValueError): pass
    probe.add({{"v": 1}}); time.sleep(0.3)
probe.close()"""], "imported.log")
ended = eventually(lambda: imported.poll() is not None, 20)
saved = {}
for stream in "ab":
    status, text = cluster.call("ams-1", f"/v1/streams/{stream}/batches?from={first}&to={int(time.time()) - 1}" if time.sleep(2) is None else "")
    need(status == 200, text)
    saved[stream] = sum(len(json.loads(line)["rows"]) for line in text.splitlines())
verdict(0 if ended and saved == {"a": 20, "b": 20} else 1,
        f"of 20 good rows each, {saved['a']} were saved from the pipe and {saved['b']} from the class, whose close() {'returned' if ended else 'hangs'}")
