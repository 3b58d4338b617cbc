#!/usr/bin/env python3
"""Six nodes whose logs keep a minute, under kills, power cuts, lost disks and a full one. Every answer about raw rows is held against the
receipts, and every answer about results against a console's record. Needs root. Arguments: seconds of faults, and a seed."""
import collections, glob, os, sys
from rig import *

own_network()
SECONDS, dice = int(sys.argv[1]), random.Random(int(sys.argv[2]))
STEADY = "ams-3"  # its console makes the record
outcomes, wrong, asking = collections.Counter(), [], threading.Lock()


def send_late(c):
    site, begin = random.choice(list(c.at)), now() - random.randrange(10_000, 30_000)
    batch = {"source": f"late-{now()}", "from": begin, "until": begin + 3000, "last": True,
             "rows": [{"ts": begin + 100 * i, "target": "2001:db8::1", "rtt_us": i} for i in range(30)]}
    while (reply := c.call(random.choice(c.at[site]), "/v1/streams/measurements/batches", batch))[0] in (0, 429, 503):
        time.sleep(0.1)
    c.receipts.append((site, batch, *reply))


def ask(c, node):
    """Returns the statuses of the two answers."""
    with asking:
        send_late(c)
        saved = [(site, batch, reply) for site, batch, status, reply in list(c.receipts) if status == 200]
        until = min({b["source"]: b["until"] for _, b, _ in saved if "last" not in b}.values())
        status, raw = c.call(node, "/v1/select", f"""SELECT site, late, count(*) AS n, sum(rtt_us + epoch_ms(ts)) AS s FROM measurements
                                                     WHERE ts < make_timestamptz({until}000) GROUP BY ALL""", 120)
    expected = collections.defaultdict(lambda: [0, 0])
    for site, batch, reply in saved:
        for row in batch["rows"]:
            if row["ts"] < until:
                sums = expected[site, row["ts"] // 1000 in reply["late_windows"]]
                sums[0] += 1
                sums[1] += row["rtt_us"] + row["ts"]
    if status == 200 and {(r["site"], r["late"]): [r["n"], r["s"]] for r in raw["rows"]} != expected:
        wrong.append(f"{node} gave {raw['rows']} for {dict(expected)}")
    shown = list(c.seen[STEADY, "q"])
    other, results = c.call(node, "/v1/select", f"""SELECT epoch(window_time)::BIGINT AS w, site, n FROM q
        WHERE window_time BETWEEN to_timestamp({shown[0]['window']}) AND to_timestamp({shown[-1]['window']}) ORDER BY ALL""", 120)
    if other == 200 and results["rows"] != [{"w": w["window"], **row} for w in shown for row in w["rows"]]:
        wrong.append(f"{node} gave other results than the console got")
    for kind, code, body in ("raw", status, raw), ("results", other, results):
        outcomes[kind, code] += 1
        if code not in (0, 200):
            say(node, kind, code, body)
    return status, other


def lose_disk(c, node):
    c.kill(node)
    shutil.rmtree(node + "/data")
    c.start(node)
    # It dies again as soon as it has fetched or written a first file.
    eventually(lambda: glob.glob(node + "/data/history/r*/**/*.parquet", recursive=True), 60)
    c.kill(node)


def fill_disk(c, node):
    room = os.statvfs(node)
    subprocess.run(["fallocate", "-l", str(room.f_bavail * room.f_bsize - (100 << 20)), node + "/ballast"], check=True)
    time.sleep(100)
    say("warnings:", sorted(set(w for w in c.braid("status").stdout.split() if "history-" in w)))
    os.remove(node + "/ballast")
    c.kill(node)


def scenario(c):
    for site in c.at:
        for _ in range(4):
            c.probe(site, 100)
    c.watch(STEADY, "q")
    need(c.flowing(), "windows did not flow")
    time.sleep(35)
    end = time.time() + SECONDS

    def keep_asking():
        while time.time() < end:
            ask(c, random.choice(c.nodes))

    spawn(keep_asking)
    faults = {"kill": c.kill, "power": lambda node: c.lose_power([node]), "lost disk": lambda node: lose_disk(c, node), "full disk": lambda node: fill_disk(c, node)}
    while time.time() < end:
        node, fault = dice.choice([n for n in c.nodes if n != STEADY]), dice.choices(list(faults), [2, 3, 4, 1])[0]
        if fault == "power":  # as the minute's files are being finished
            time.sleep(60 - time.time() % 60 + dice.uniform(0.1, 1.3))
        say(fault, "at", node)
        outcomes[fault] += 1
        faults[fault](node)
        time.sleep(dice.choice([0, 0, 5, 25]))
        c.start(node)
        need(c.ready(node), node + " did not come back")
        mate = next(n for n in c.at[node[:3]] if n != node)
        need(eventually(lambda: c.braid("ok-to-stop", mate).returncode == 0, 200), node + " did not settle")
    whole = all(eventually(lambda: ask(c, node) == (200, 200), 60) for node in c.nodes)
    say(dict(outcomes))
    first = c.seen[STEADY, "q"][0]["window"]
    need(c.call(STEADY, f"/v1/streams/measurements/batches?from={first}&to={first}")[0] == 410, "the logs have not begun to expire")
    verdict(int(bool(wrong) or not whole), f"{len(wrong)} wrong answers {wrong[:2]}; every node answers in the end: {whole}")


cluster = Cluster({"ams": 3, "nyc": 3}, LANTERNET + """ALTER STREAM measurements SET (retention = '1 h');
    CREATE QUERY q WITH (retention = '1 h') AS SELECT site, COUNT(*) AS n FROM measurements GROUP BY site ORDER BY site;""", places=PLACES, retention="60s")
cluster.real_disks()
cluster.run(scenario)
