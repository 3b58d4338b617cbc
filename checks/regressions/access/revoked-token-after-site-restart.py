#!/usr/bin/env python3
"""An admin token is revoked while a far site (300 ms each way, no loss, no cut) is off. The site's nodes then start together, and accept the token for a moment.
--control makes the link 20 ms long, and gives the nodes all cores."""
import heapq, os, select, socket, sys, time
from rig import *

SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);
CREATE QUERY counts AS SELECT k, COUNT(*) AS n, SUM(v) AS s FROM m GROUP BY k;"""

DELAY = float(os.environ.get("DELAY", 0.02 if CONTROL else 0.3))


def delay_between_sites(c):
    """Each node's `peer` is a port of this proxy, and its `peer_bind` the real one."""
    real, site_of = {}, {}
    for site in c.file["sites"]:
        for node in site["nodes"]:
            front = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            front.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            front.bind(("127.0.0.1", port()))
            node["peer_bind"], node["peer"] = node["peer"], f"127.0.0.1:{front.getsockname()[1]}"
            real[front] = c.ports[node["name"]] + 1
            site_of[real[front]] = site["name"]
    c.save()

    def forward():
        queue, count = [], 0
        while True:
            for front in select.select(list(real), [], [], max(0, queue[0][0] - time.time()) if queue else 1)[0]:
                data, (_, port) = front.recvfrom(2048)
                count += 1
                heapq.heappush(queue, (time.time() + (site_of.get(port) != site_of[real[front]]) * DELAY, count, front, data))
            while queue and queue[0][0] <= time.time():
                _, _, front, data = heapq.heappop(queue)
                front.sendto(data, ("127.0.0.1", real[front]))

    spawn(forward)


def test(c):
    delay_between_sites(c)
    c.form()
    need(eventually(c.placer), "no placer")
    members = c.status()["members"]
    need(2 * sum(m in c.at["ams"] for m in members) < len(members), "ams has most of the members")
    for attempt in range(3 if CONTROL else 10):
        name = f"leaked{attempt}"
        leaked = {"Authorization": "Bearer " + c.braid("token", "--role", "admin", "--name", name).stdout.strip()}
        time.sleep(7)
        for node in c.at["ams"]:
            c.kill(node)
        time.sleep(8)
        need(c.api("revocations", {"token": name})[0] == 200, "the token was not revoked")
        time.sleep(2)
        seen, began = {node: [] for node in c.at["ams"]}, time.time()

        def knock(node):
            while time.time() < began + 60 and 401 not in [status for _, status in seen[node]]:
                status = c.call(node, "/v1/queries", headers=leaked)[0]
                seen[node].append((round(time.time() - began, 2), status))
                time.sleep(0.02)

        cores = os.sched_getaffinity(0)
        if not CONTROL:
            os.sched_setaffinity(0, {max(cores)})  # small machines: the three share one core, so a start takes a few seconds
        for node in c.at["ams"]:
            c.start(node)
        os.sched_setaffinity(0, cores)
        for thread in [spawn(knock, node) for node in c.at["ams"]]:
            thread.join(30)
        say("seconds after the start, and what the revoked token got from then on:",
            {node: [now for before, now in zip([(0, 0)] + answers, answers) if before[1] != now[1]] for node, answers in seen.items()})
        if any(status == 200 for answers in seen.values() for _, status in answers):
            return "a restarted node that was not cut off accepted a revoked admin token"
        need(c.ready(*c.nodes), "ams did not come back")


conclude(test(Cluster({"ams": dict(nodes=3, region="europe", streams=["m"]), "nyc": dict(nodes=3, region="america", streams=["m"])}, SQL, patience=5)))
