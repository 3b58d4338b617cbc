#!/usr/bin/env python3
"""The node that served the page loses its peers, and still answers HTTP. The analyst then steps back 15 s.
--control cuts the site's third node instead. It needs root, nft and chromium, and makes a network namespace of its own."""
import os, sys
if not os.environ.get("OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": "1"})
from rig import *
from browser import Browser

c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;", jit=True, patience=10).form()
page = Browser(WORK)
at_end.append(page.stop)
page.open(f"{c.url('ams-1')}/#view=queries&query=q&token={braid('token', '--role', 'read').stdout.strip()}")
need(eventually(lambda: page.bar().get("badge") == "Live"), "the page did not go live")
victim = "ams-3" if CONTROL else "ams-1"
# On loopback a TCP connection doesn't show whose it is, so all are cut. The other two nodes go on over UDP.
subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table inet cut { chain input { type filter hook input priority 0; "
               + f"udp sport {c.peers[victim]} drop; udp dport {c.peers[victim]} drop; "
               + "".join(f"tcp dport {peer} drop; " for peer in c.peers.values()) + "}; }\n")
time.sleep(30)
bar = need(eventually(lambda: (b := page.bar())["badge"] == "Live" and b, 20), "the page is not live through its second gateway")
wanted = bar["window"] - 15
say(victim, "is cut off;", bar)
need(wanted in c.windows("ams-2", "q", wanted, wanted), "ams-2 lacks the window")
shows = lambda window: page.js(f"location.hash = 'view=queries&query=q&at={window}'") and eventually(lambda: page.bar()["window"] == window, 30)
first = shows(wanted)
say("window", wanted, "is shown" if first else "is not shown: " + str(page.js("document.querySelector('.placeholder')?.textContent")), page.bar())
older = shows(wanted - 19)
say("a window from before the cut", "is shown" if older else "is not shown either")
verdict(0 if first else 1, "the page went back" if first else "after 30 s the page still lacks a window that its other gateway has")
