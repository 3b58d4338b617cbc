#!/usr/bin/env python3
"""Something else fills a-3's ext4 disk, and then the site gets busy enough for shards. a-3 must keep running, and recover once there is
room. The control leaves the site light. It needs root, for a loop device, and 9 cores."""
from rig.layout import *

own_network()
c = Cluster({"a": 3}, TOTALS, patience=6)
c.java += ROOM_FOR_SHARDS
need(subprocess.run("truncate -s 400M disk.img && mkfs.ext4 -q -m 0 -b 4096 disk.img && mkdir a-3 && mount -o loop disk.img a-3", shell=True).returncode == 0, "no loop device")
c.form()
probes = [Probe(c, c.nodes[:], f"p{k}", one_row, "s") for k in range(6)]
console = Console(c, "a-1", "q")
need(console.flows(), "no windows")
filler, filling = open("a-3/filler", "wb", buffering=0), True
at_end.append(filler.close)


def fill():
    for size in (1 << 20, 4096):
        try:
            while filling and filler.write(bytes(size)):
                pass
        except (OSError, ValueError):
            pass


fill()
in_background(fill, 0.05)
time.sleep(10)
need(not c.exited(), "a node ended before the shards came")
say(warnings(c))
if not CONTROL:
    began = now()
    head = f"POST /v1/streams/s/batches HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {c.token}\r\n"
    sharded = threading.Event()

    def flood(node, part):
        bodies = [json.dumps({"source": f"flood-{part}-{n}", "from": began, "until": began + 1, "last": True, "rows": []}) for n in range(100)]
        with socket.create_connection(("127.0.0.1", c.ports[node])) as link:
            while not sharded.wait(0.04):
                link.sendall("".join(f"{head}Content-Length: {len(body)}\r\n\r\n{body}" for body in bodies).encode())
                answers = b""
                while answers.count(b"HTTP/1.1 ") < len(bodies):
                    answers += need(link.recv(1 << 20), "a node hung up on the flood")

    for part in range(6):
        spawn(flood, c.nodes[part % 2], part)
    got = eventually(lambda: trios(c).get("a", {}).get("shards", 0) > 1, 90, 0.5)
    sharded.set()
    say("shards:", got)
time.sleep(10)
if ended := c.exited():
    say(c.log("a-3")[-2500:])
    c.kill("a-3")
    c.start("a-3")
    again = eventually(c.exited, 30)
    bug(f"the node with the full disk ended when the trio got shards: {ended}; started again, it " + (f"ended again: {again}" if again else "ran"))
filling = False
time.sleep(0.5)
filler.truncate(0)
conclude(not (c.ready("a-3", seconds=60) and console.flows()) and "a-3 did not recover once it had room")
