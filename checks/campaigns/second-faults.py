#!/usr/bin/env python3
"""second-faults.py SEED [EPISODES] [twins] [fence] [close] [lend]: a second fault strikes while the first is being handled. Needs root and loop devices.

twins  Every replica of one partition is killed, paused or loses power, at times with the placer or a disk. Results must go on without them.
fence  A member is away until it is fenced off. Its fencers then restart, on any disk. Saving must go on without it.
close  A member misses some batches, of new sources too. As a window closes, another loses its disk, and the third its power.
lend   A member is away until its seat is lent, and then a second dies. Saving must go on without both.
No query leaves a site out, and a trio loses one disk at a time. So no row may be late, no window may be marked, and no history may be lost.
Every window must equal the answer over the receipts, and every member's export must have each acknowledged row once."""
from rig import *
from rig.drawn import *
from rig.judging import Recorder
from rig.layout import members
from rig.wide import WideCluster
from rig.written import *

SEED, EPISODES = ([int(word) for word in sys.argv[1:] if word.isdigit()] + [9])[:2]
draw, names = random.Random(SEED), ["ams", "nyc", "fra"]
first = {**{name: Written(query.sql, query.answer, "") for name, query in WRITTEN.items()}, **{f"q{n}": Query(draw) for n in range(4)}}
c = WideCluster({"ams": {"nodes": 4, "ingest": [["ams-1", "ams-2", "ams-3"]]}, "nyc": 3, "fra": 3},
                STREAM.replace(" WITH (failover = '500 ms')", "") + VIEWS + "".join("CREATE " + query.text(name) for name, query in first.items()), heap="320m")
c.real_disks()
record, began = Recorder(c.form(), 3), this_window()
c.at["ams"] = c.at["ams"][:3]
for name, query in first.items():
    record.adopt(name, query)


def wrong(words):
    record.wrong.append(words), say("WRONG", words[:2000])


def visit(site):
    """A sound source that lives for a second or two."""
    r, source, until = random.Random(), f"{site}-visitor-{random.getrandbits(40)}", now()
    awaited = record.send(site, {"source": source, "from": until - 1, "until": until, "rows": []}, r.randrange(3))["open_from"]
    for left in reversed(range(r.randrange(2, 6))):
        time.sleep(0.3)
        begin, until = until, now()
        rows = [{"ts": ts, **drawn_row(r, 0)} for _ in range(2) if (ts := r.randrange(begin, until)) >= awaited]
        record.send(site, {"source": source, "from": begin, "until": until, "rows": rows, "last": not left}, r.randrange(3))


def goes_on(when, seconds, away=()):
    """Every console at a running node must get the present window."""
    start, goal = time.time(), this_window()
    behind = lambda: [key for key, events in list(record.seen.items()) if key[1] not in away and (not events or events[-1][0] < goal)]
    if eventually(lambda: not behind(), seconds):
        say(f"  {when}: window {goal} came everywhere in {time.time() - goal - 1:.1f} s")
    else:
        wrong(f"{when}, {behind()[:6]} stood still for {time.time() - start:.0f} s: {c.problems([node for node in c.processes if node not in away])}")


def settle(when):
    c.heal(), c.start(*(node for node in c.nodes if node not in c.processes))
    unsettled = lambda: {node: codes for node in c.nodes if (codes := [code for code in c.warnings(node) if code.startswith(("ingest-history", "ingest-merging", "ingest-fence"))])}
    if not (c.ready(*c.nodes, seconds=120) and (time.sleep(2) or eventually(lambda: not unsettled(), 120, 1))):
        wrong(f"after {when}, the nodes don't settle: {unsettled()} {c.problems()}")
        record.finish(probes)
    goes_on("after " + when, 90)
    record.restart_the_dead()


def note_losses():
    for node in list(c.processes):
        for code in re.findall(r'^braid_warning\{code="(ingest-history-(?:lost|in-doubt))"\} [1-9]', str(c.call(node, "/metrics", timeout=1)[1]), re.M):
            if f"{node} shows {code}" not in record.wrong:
                wrong(f"{node} shows {code}")


def keep_copy(node):
    shutil.rmtree(node + ".old", ignore_errors=True)
    c.pause(node), subprocess.run(["cp", "-a", c.data(node), node + ".old"]), c.resume(node)


def change_disk(node, disk):
    if disk != "own": c.wipe(node)
    if disk == "old": subprocess.run(f"cp -a {node}.old {c.data(node)} && sync -f {node}", shell=True, check=True)


def twins():
    partitions = collections.defaultdict(set)
    for name in draw.sample(list(first), 3):
        for number, stage in enumerate(c.api(f"queries/{name}/explain")[1]["stages"]):
            for replica in stage["replicas"]:
                partitions[name, number, replica["zone"], replica["slice"]].add(replica["node"])
    apart = [key for key, nodes in sorted(partitions.items()) if len({node[:3] for node in nodes}) == len(nodes) > 1]
    if not apart:
        return say("  no partition has its replicas at different sites")
    victims, placer = sorted(partitions[key := draw.choice(apart)]), c.placer()
    if placer and placer[:3] not in {node[:3] for node in victims}:
        victims.append(placer)
    how, disk = draw.choice(["kill", "kill", "pause", "power"]), draw.choice(["own", "empty"])
    say("FAULT twins", key, how, victims, "the placer is", placer, "one disk is", disk)
    record.tally["twins with the placer"] += placer in victims
    c.lose_power(victims) if how == "power" else getattr(c, how)(*victims)
    goes_on("without the twins", 30, victims), time.sleep(draw.uniform(0, 10))
    c.resume(*victims) if how == "pause" else change_disk(draw.choice(victims), disk)


def take_away(node):
    how = draw.choice(["kill", "power", "pause", "cut"])
    {"kill": c.kill, "pause": c.pause, "power": lambda node: c.lose_power([node]), "cut": lambda node: c.cut([node])}[how](node)
    return how


def fence():
    away, one, other = draw.sample(c.at[draw.choice(names)], 3)
    disk, both, meets = draw.choice(["own", "empty", "old"]), draw.random() < 0.4, draw.random() < 0.4
    if disk == "old": keep_copy(one), time.sleep(draw.uniform(0, 4))
    say("FAULT fence:", away, how := take_away(away), "then", one, "on a disk that is", disk, f"with {other}" * both, "as the first returns" * meets)
    time.sleep(15)
    c.lose_power([one, other][:1 + both]), change_disk(one, disk), c.start(*[one, other][:1 + both])
    if meets:
        time.sleep(draw.uniform(0, 4))
    else:
        goes_on("beside the fenced member", 60, [away])
    if how == "pause": c.resume(away)


def close():
    site = draw.choice(names)
    behind, emptied, third = draw.sample(c.at[site], 3)
    disk, deaf_to, lead = draw.choice(["empty", "empty", "old"]), draw.choice([[emptied], [third], [emptied, third]]), draw.choice([0.1, 0.3, 0.8, 3])
    struck = draw.choice([[third], [third], [third, behind], [behind], []])
    if disk == "old": keep_copy(emptied)
    say("FAULT close:", behind, "is cut from", deaf_to, "for", lead, "s;", emptied, "gets a disk that is", disk, "and", struck, "lose power")
    time.sleep((draw.uniform(0, 0.5) - lead - time.time()) % 1)
    c.cut([behind], deaf_to)
    for _ in range(4): visitors.append(spawn(visit, site))
    time.sleep(lead), c.lose_power([emptied, *struck]), change_disk(emptied, disk), c.heal()
    for node in draw.sample([emptied, *struck], 1 + len(struck)):
        c.start(node), time.sleep(draw.choice([0, 0, 3]))


def lend():
    away, second, _ = draw.sample(c.at["ams"], 3)
    say("FAULT lend:", away, how := take_away(away), "then", second)
    others = [node for node in c.nodes if node != away]
    is_lent = lambda: away not in next(trio for trio in c.api("trios", at=others)[1]["trios"] if trio["name"] == "ams")["members"]
    if not eventually(lambda: is_lent() and c.api("ok-to-stop?nodes=" + second, at=others)[1].get("ok"), 90, 1):
        say("  the second may not stop:", is_lent(), c.api("ok-to-stop?nodes=" + second, at=others))
    if is_lent():
        c.lose_power([second]), goes_on("without two members", 30, [away, second]), change_disk(second, draw.choice(["own", "empty"]))
    else:
        wrong(f"the seat of {away} was not lent: {c.problems(others)}")
    if how == "pause": c.resume(away)
    settle("the loan")
    if not eventually(lambda: members(c, "ams") == set(c.at["ams"]), 120, 1):
        wrong(f"{away} did not get its seat back: {c.problems()}")


def judge_exports():
    key = lambda source, row: (source, row["ts"], row.get("k"), row.get("n"))
    for site in names:
        wanted = collections.Counter(key(batch["source"], row) for its, batch, _, _ in record.receipts.values() if its == site for row in batch["rows"])
        for node in c.at[site]:
            status, lines = eventually(lambda: (reply := c.export(node, began - 5, this_window() - 2, "m"))[0] == 200 and reply, 60, 1) or (0, [])
            if (got := collections.Counter(key(line["source"], row) for line in lines for row in line.get("rows", []))) != wanted:
                wrong(f"the export of {node} ({status}) lacks {list(wanted - got)[:4]}, and adds {list(got - wanted)[:4]}")


kinds = [kind for kind in (twins, fence, close, lend) if kind.__name__ in sys.argv] or [twins, twins, fence, fence, close, close, close, lend]
probes, visitors = [spawn(record.probe, random.Random(f"{SEED}/{site}/{n}"), site, f"{site}-{n}", 5, 0) for site in names for n in range(2)], []
in_background(lambda: record.is_over or len(record.open) > 20 or visitors.append(spawn(visit, random.choice(names))), 0.7), in_background(note_losses, 1)
time.sleep(10)
for episode in [kind for _ in range(EPISODES) for kind in draw.sample(kinds, len(kinds))][:EPISODES]:
    record.tally[episode.__name__] += 1
    episode(), settle(episode.__name__), time.sleep(draw.uniform(0, 4))
record.is_over = True
for thread in probes + visitors: thread.join(60)
time.sleep(4), judge_exports()
if late := [(batch["source"], batch["from"], receipt) for _, batch, receipt, _ in record.receipts.values() if any(row["ts"] // 1000 in receipt["late_windows"] for row in batch["rows"])]:
    wrong(f"{len(late)} batches were late: {late[:6]}")
if marked := [text for events in record.seen.values() for _, text, _ in list(events) if re.search(rb'left_out_sites|"missing_sources": ?[1-9]', text)]:
    wrong(f"{len(marked)} windows lack something, first {marked[0][:200]}")
record.finish(probes)
