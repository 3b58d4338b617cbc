#!/usr/bin/env python3
"""Three probes vanish, with no FIN or RST, in the middle of uploading a backlog of 13 MB to their trio.
A healthy source goes on with batches of 300 kB. See dead-uploads-shut-the-site.md. In the control the dead uploads are closed."""
import select, socket
from rig import *

WAIT = int(os.environ.get("WAIT", 45))


def start_upload(c, node, body):
    """None if it was refused, as when a live batch took the last of the room just then. A probe would send it again."""
    upload = socket.create_connection(("127.0.0.1", c.ports[node]))
    try:
        upload.sendall(f"POST /v1/streams/measurements/batches HTTP/1.1\r\nHost: braid\r\nAuthorization: Bearer {c.token}\r\n"
                       f"Content-Length: {len(body)}\r\n\r\n".encode() + body[:12_500_000])
        if not select.select([upload], [], [], 0.3)[0]:
            return upload
    except OSError:
        pass
    say(node, "refused an upload")
    upload.close()


def scenario(c):
    for _ in range(4):
        c.probe("ams")
    c.probe("ams", 150, "route_changes", lambda: {"prefix": "10.0.0.0/24", "kind": "announce", "as_path": "6939 " * 400})
    c.watch("ams-1", "region_health")
    c.watch("ams-2", "region_health")
    time.sleep(8)
    need(c.flowing(), "windows did not flow at first")
    large = lambda: [r for r in list(c.receipts) if "route_changes" in r[1]["source"]]
    need(large(), "the large batches were not saved at first")
    uploads, began = [], now()
    for probe in range(3):
        row = {"ts": began - 1000, "target": "192.0.2.7", "rtt_us": 18250}
        body = json.dumps({"source": f"backlog-{probe}", "from": began - 200_000, "until": began, "rows": [row] * 210_000}).encode()
        for node in c.nodes:
            uploads.append(need(eventually(lambda: start_upload(c, node, body), 10), "an upload was always refused"))
    time.sleep(0.5)
    for upload in uploads if CONTROL else ():
        upload.close()
    say("the uploads have died")
    time.sleep(15)
    saved, since = len(large()), now()
    for _ in range(WAIT // 15 - 1):
        time.sleep(15)
        say("large batches saved:", len(large()) - saved, "consoles behind:", c.behind())
    worst = max([w["got"] - 1000 * w["window"] - 1000 for w in c.seen["ams-1", "region_health"] if w["got"] > began] + [1000 * age for age in c.behind().values()])
    count, stalled = len(large()) - saved, c.behind()
    if not count or stalled:
        say([line for line in c.call("ams-1", "/metrics")[1].splitlines() if line.startswith(("braid_http_body", "braid_http_replies"))])
        c.command("status")
    for upload in uploads:
        upload.close()
    time.sleep(5)
    late = sum(len(r[3].get("late_windows", ())) for r in large() if r[1]["until"] > began)
    verdict(1 if not count or stalled or late or worst > 20_000 else 0, f"from 15 to {WAIT} s after the uploads died, the healthy source got {count} receipts; "
                  f"the worst window took {worst} ms; that source was late for {late} windows")


cluster = Cluster({"ams": 3}, LANTERNET)
cluster.run(scenario)
