#!/usr/bin/env python3
"""packed.py SEED SECONDS: results that have left the logs and been packed as Parquet, and tenants who read them and change rows, through drawn faults.

Packing begins after a quarter of an hour. A run that lasts until 00:20 UTC also merges a day's files. Needs root and loop devices."""
import itertools, re
from rig import *

own_network()
draw, ids, TENANTS, QUOTA = random.Random(int(sys.argv[1])), itertools.count(1), ["a", "b", "c"], 100
query = lambda v: f"CREATE OR REPLACE QUERY q WITH (retention = '30 d', tenant_column = 'o') AS SELECT o, COUNT(*) + 0 * {v} AS n, SUM(k) AS s FROM m GROUP BY o;"
wrong, tally, answers, faults = collections.defaultdict(list), collections.Counter(), [], [None]
bad = lambda promise, *what: wrong[promise].append((*what, faults[-1])) or len(wrong[promise]) < 4 and say("BROKEN", promise, str(what)[:600])
note = lambda kind, status, reply: tally.update([f"{kind} {status} " + re.sub(r"\d+", "N", str(reply))[:130] * (status != 200)])


def ask(node, tenant, since):
    asked = this_window()
    status, reply = c.call(node, "/v1/select", f"SELECT epoch_ms(window_time) / 1000 AS w, o, n, s FROM q WHERE window_time >= to_timestamp({since})", 80, token=tokens.get(tenant))
    note("question", status, reply)
    if status not in (0, 200, 429, 503): bad("a question is answered", node, status, reply)
    if status != 200: return
    if tenant and any(r["o"] != tenant for r in reply["rows"]): bad("a tenant sees only its own", node, tenant)
    got = sorted((r["w"], r["o"], r["n"], r["s"]) for r in reply["rows"] if r["w"] < asked)
    answers.append((node, tenant, since, asked, len(got), hash(tuple(got)), faults[-1]))
    return True


def judge_answers():
    shown = {w["window"]: w["rows"] for console in consoles[None] for w in list(console.windows)}
    for answer in [a for a in list(answers) if a[3] in shown]:
        answers.remove(answer)
        _, tenant, since, asked, _, digest, _ = answer
        want = sorted((w, r["o"], r["n"], r["s"]) for w in range(since, asked) for r in shown[w] if tenant in (None, r["o"]))
        if hash(tuple(want)) != digest: bad("an answer is what consoles got", answer, len(want))


def change(tenant, text, node=None):
    status, reply = c.call(node or random.choice(c.nodes), "/v1/sql", text, 40, token=tokens[tenant])
    note("change", status, reply)
    if status not in (0, 200, 403, 422, 429, 503): bad("a change is answered", status, reply)
    return status


def together(jobs):
    results = {}
    for thread in [spawn(lambda key, job: results.update({key: change(*job)}), *item) for item in jobs.items()]: thread.join()
    return results


def race():
    """A tenant asks for most of its room at every node at once."""
    turn, tenant = next(ids), random.choice(TENANTS)
    room = together({n: (tenant, "INSERT INTO own VALUES " + ",".join(f"('{tenant}', {turn}, {n}, {k})" for k in range(70)), node) for n, node in enumerate(c.nodes[:random.choice([1, 2, 5])])})
    status, reply = c.api("select", f"SELECT n, count(*) AS rows FROM own WHERE turn = {turn} GROUP BY n")
    if status == 200:
        held = {r["n"]: r["rows"] for r in reply["rows"]}
        if len(held) > 1: bad("a quota holds over all nodes", room, held)
        if any(held.get(n, 0) not in {200: [70], 0: [0, 70], 503: [0, 70]}.get(status, [0]) for n, status in room.items()): bad("a change is as answered", room, held)
    c.api("sql", f"DELETE FROM own WHERE turn <= {turn}")


def strike(fault, node):
    if fault == "replace": return c.api("sql", query(next(ids)))
    if fault == "pause": c.pause(node); time.sleep(draw.choice([2, 20])); return c.resume(node)
    if fault in ("datagrams", "site"): c.cut(c.at[node[:3]] if fault == "site" else [node]); time.sleep(draw.choice([8, 30])); return c.heal()
    if fault == "full": return subprocess.run(f"fallocate -l 2G {node}/filler; cat /dev/zero >{node}/rest; sleep 20; rm {node}/filler {node}/rest", shell=True, stderr=subprocess.DEVNULL)
    if fault == "rot":
        for path in (files := glob.glob(f"{node}/data/history/results/q/*/*.parquet")):
            with open(path, "r+b", 0) as file: at = random.randrange(os.path.getsize(path)); os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 16]), at)
        return say("   damaged", len(files))
    victims = c.nodes if fault == "all" else [node]
    c.lose_power(victims)
    if fault == "away": time.sleep(200)
    if fault == "empty": c.wipe(node)
    if fault == "old" and os.path.exists("old-" + node): c.wipe(node); shutil.move("old-" + node, c.data(node)); subprocess.run(["sync", "-f", node])
    elif fault != "empty" and not os.path.exists("old-" + node): shutil.copytree(c.data(node), "old-" + node)
    c.form(*victims)


c = Cluster({"ams": 3, "fra": dict(nodes=2, streams=[])}, """CREATE STREAM m (ts TIMESTAMP NOT NULL, o VARCHAR NOT NULL, k BIGINT NOT NULL);
    CREATE TABLE own (o VARCHAR NOT NULL, turn BIGINT, n BIGINT, k BIGINT, PRIMARY KEY (o, turn, n, k)) WITH (tenant_column = 'o');""" + query(0), retention="2m", tenant_quotas={"rows": QUOTA})
c.real_disks()
c.form()
tokens = {t: c.braid("token", "--role", "analyst", "--tenant", t).stdout.strip() for t in TENANTS}
sources = [Probe(c, c.names("ams"), t, lambda t=t: [{"o": t, "k": next(ids)}]) for t in TENANTS]
first, end = this_window() + 2, time.time() + int(sys.argv[2])


class AsTenant:
    def __init__(self, tenant): self.request = lambda node, path: c.request(node, path, token=tokens.get(tenant))


consoles = {t: [Console(AsTenant(t), node, "q", first) for node in ("ams-1", "fra-1")] for t in [None, *TENANTS]}
time.sleep(5)
in_background(lambda: ask(random.choice(c.nodes), random.choice([None, None, *TENANTS]), random.choice([first, random.randrange(first, this_window())])), 2)
in_background(race, 2)
while time.time() < end and "recovers" not in wrong:
    fault = draw.choice(["replace", "pause", "datagrams", "site", "full", "rot", "all", "away", "empty", "empty", "old", "old", "power"])
    faults.append((fault, node := draw.choice(["ams-2", "ams-3", "fra-2"] if fault == "away" else c.nodes), this_window()))
    say("==", fault, node, len(glob.glob("???-?/data/history/results/q/*/*.parquet")), "files")
    strike(fault, node)
    if not all(console.flows(120) for console in consoles[None]): bad("recovers", "windows", [(x.last(), x.end, x.refusal) for x in consoles[None]], c.problems())
    for node in c.nodes:
        if not eventually(lambda: ask(node, None, first), 180, 2): bad("recovers", "answers", node, c.call(node, "/v1/select", "SELECT count(*) FROM q"), c.problems())
    if not eventually(lambda: "history" not in str(c.problems()), 180, 2): bad("recovers", c.problems())
    judge_answers()
    time.sleep(25)
rows, last = counted(sources), this_window() - 5
for tenant, console in [(t, x) for t in consoles for x in consoles[t]]:
    for n, w in enumerate(list(console.windows)):
        want = [dict(o=t, n=len(ks), s=sum(ks)) for t in TENANTS if tenant in (None, t) and (ks := [r["k"] for r in rows[w["window"]] if r["o"] == t])]
        if w["window"] != first + n or w["window"] < last and w["rows"] != want: bad("exact windows", tenant, console.node, w, want)
    if console.last() < last: bad("all windows come", tenant, console.node, console.end, console.refusal)
say(sum(len(x.windows) for xs in consoles.values() for x in xs), "windows", *(f"\n    {n} {what}" for what, n in sorted(tally.items())), *glob.glob("fra-1/data/history/results/q/*/*"))
conclude({promise: len(cases) for promise, cases in wrong.items()} or c.exited())
