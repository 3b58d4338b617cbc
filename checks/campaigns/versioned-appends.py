#!/usr/bin/env python3
"""versioned-appends.py [SEED [EPISODES]]: clients append to lists in a table, by taking a version, reading the row and writing it back, while nodes fail.
Some writes are held up for seconds, and some are sent to two nodes. No acknowledged item may be lost, no refused one may appear, every read must
show all that was acknowledged before it, and a live query must show each item from its `from_window` on. Needs root."""
import itertools
from rig import *

own_network()
SEED, EPISODES = int((sys.argv[1:] or [random.randrange(10**6)])[0]), int((sys.argv[2:] or [14])[0])
SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE TABLE lists (k BIGINT PRIMARY KEY, items VARCHAR); CREATE QUERY shown AS SELECT k, items FROM lists;"
dice, numbers, writes, reads, over = random.Random(SEED), itertools.count(), [], [], threading.Event()
lists = lambda rows: collections.defaultdict(list, {row["k"]: row["items"].split() for row in rows})


def write(c, key, items, version, held):
    time.sleep(held)
    body, tries = f"INSERT INTO lists VALUES ({key}, '{' '.join(items)}');", []
    def attempt(node): tries.append((*c.call(node, "/v1/sql?version=" + version, body, 8), now()))
    for thread in [spawn(attempt, node) for node in random.sample(c.nodes, random.choice([1, 1, 2]))]: thread.join()
    writes.append((key, items[-1], tries))


def client(c):
    while not over.wait(random.uniform(.05, .4)):
        key = this_window() // 20 * 10 + random.randrange(4)
        status, version = c.call(random.choice(c.nodes), "/v1/table-version", timeout=3)
        began = now()
        read, page = c.call(random.choice(c.nodes), "/v1/tables/lists/rows", timeout=3)
        if read == 200: reads.append((began, lists(page["rows"])))
        if status == read == 200: spawn(write, c, key, lists(page["rows"])[key] + [str(next(numbers))], version["version"], random.choice([0] * 6 + [.3, 1, 4, 15]))


def scenario(c):
    consoles = [Console(c, node, "shown") for node in ("a-1", "b-2")]
    for _ in range(5): spawn(client, c)
    for _ in range(EPISODES):
        time.sleep(dice.uniform(3, 7))
        trio = next(t["members"] for t in c.api("trios")[1]["trios"] + [{"name": "_tables", "members": c.nodes}] if t["name"] == "_tables")
        fault, nodes = dice.choice("kill wipe pause pause cut cut mute kill-all site-cut".split()), [dice.choice(trio)]
        nodes = {"kill-all": c.nodes, "site-cut": c.at[nodes[0][0]]}.get(fault, nodes)
        say(now(), fault, nodes)
        if fault == "pause": c.pause(*nodes)
        elif fault in ("cut", "mute", "site-cut"): c.cut(nodes, both=fault != "mute")
        else: c.kill(*nodes)
        time.sleep(dice.choice([.7, 1.5, 3, 8]))
        if fault == "wipe": c.wipe(*nodes)
        c.heal(); c.resume(*c.processes); c.start(*[n for n in c.nodes if n not in c.processes])
        need(c.ready(*c.nodes) and eventually(lambda: not any("ingest-history-incomplete" in c.warnings(n) for n in nodes)), "no recovery")
    over.set(); time.sleep(26)
    final, wrong, outcomes = lists(c.must("tables/lists/rows")["rows"]), [], collections.Counter()
    need(all(console.flows() for console in consoles), "no windows")
    windows = [(e["window"], lists(e["rows"])) for console in consoles for e in console.windows]
    for key, item, tries in writes:
        saved, statuses = [(reply["from_window"], at) for status, reply, at in tries if status == 200], [t[0] for t in tries]
        outcomes[tuple(sorted(statuses))] += 1
        if set(statuses) == {412} and item in final[key]: wrong.append(f"{item} got 412, and is in list {key}")
        if not saved: continue
        if item not in final[key]: wrong.append(f"{item} of list {key} is lost: {tries}"); continue
        if stale := [began for began, seen in reads if began > saved[0][1] and item not in seen[key]]: wrong.append(f"reads at {stale[:2]} lack {item}: {tries}")
        if off := [w for w, seen in windows if (item in seen[key]) != (w >= min(saved)[0]) and len(tries) == 1]: wrong.append(f"windows {off[:3]} are wrong about {item}: {tries}")
    wrong += [f"at {at}, list {key} was {items}, and ends as {final[key]}" for at, seen in reads + windows for key, items in seen.items() if items != final[key][:len(items)]]
    say(f"seed {SEED}: {len(reads)} reads, {len(windows)} windows, writes by status {dict(outcomes)}, {len(wrong)} wrong")
    conclude(wrong[:8])


Cluster({"a": 3, "b": 3}, SQL).run(scenario)
