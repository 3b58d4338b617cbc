#!/usr/bin/env python3
"""A routing agent with two addresses, started while one of those nodes is down, sends nothing. The control leaves the node up."""
from rig import *

SQL = """CREATE STREAM s (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR, peer VARCHAR);
CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;
"""


def test(c):
    c.form()
    if not CONTROL:
        c.kill("a-2")
    time.sleep(3)
    status, reply = c.send(["a-1"], {"source": "by-hand", "rows": [{"prefix": "192.0.2.0/24", "kind": "withdraw"}]})
    if status != 200:
        unclear(f"a-1 itself does not save: {status} {reply}")
    first = now() // 1000
    agent = c.processes["agent"] = subprocess.Popen(
        [c.home + "/bin/braid", "agent", "--format", "ris-live", "--stream", "s", "--source", "bgp", "--spool", WORK + "/spool",
         "--to", ",".join(f"http://127.0.0.1:{c.ports[n]}" for n in ("a-1", "a-2"))],
        env=dict(os.environ, BRAID_TOKEN=c.token, BRAID_JAVA_OPTS="-Xmx128m -XX:TieredStopAtLevel=1"), text=True,
        stdin=subprocess.PIPE, stderr=open(WORK + "/agent.log", "w"), start_new_session=True)

    def feed_for(seconds):
        for k in range(seconds):
            agent.stdin.write(json.dumps({"type": "ris_message", "data": {
                "timestamp": time.time(), "peer": "198.51.100.1", "peer_asn": "64500", "host": "rrc00", "type": "UPDATE", "path": [64500, 64501],
                "announcements": [{"next_hop": "198.51.100.1", "prefixes": [f"10.{k}.0.0/16"]}]}}) + "\n")
            agent.stdin.flush()
            time.sleep(1)
        status, lines = c.export("a-1", first, now() // 1000 - 4)
        if status != 200:
            unclear(f"export: {status} {lines}")
        return sum(len(line["rows"]) for line in lines if line["source"] != "by-hand")

    saved = feed_for(40)
    say("saved", saved, "of 40; spool:", glob.glob(WORK + "/spool/*/*")[:3], "agent:", agent.poll(), c.log("agent")[-400:])
    if saved:
        fine(f"{saved} route changes are saved")
    if agent.poll() is not None:
        unclear("the agent ended")
    c.start("a-2")
    c.ready("a-2")
    say("with a-2 back, saved:", feed_for(12))
    bug("in 40 s the agent saved and spooled nothing, though a-1 was up and saving")


test(Cluster({"a": 3}, SQL, jit=True, patience=6))
