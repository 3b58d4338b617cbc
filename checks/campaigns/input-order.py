#!/usr/bin/python3
"""input-order.py [SEED]: three runs of an agent pipe drawn rows, recent and old, whose times are whole seconds and in no order.
LATEST must give each key's last row by its own time and its place: live, after all nodes were killed, from the past, and in `braid run` on an export."""
from rig import *

dice, KEYS = random.Random(int((sys.argv + ["1"])[1])), 2000
COLUMNS = "ts TIMESTAMP NOT NULL, k BIGINT, n BIGINT"
NEWEST = "SELECT k, n FROM LATEST(TABLE {}, DESCRIPTOR(ts), DESCRIPTOR(k))"
SQL = f"""CREATE STREAM s ({COLUMNS}) WITH (retention = '1 d');
CREATE QUERY plain AS {NEWEST.format("s")};
CREATE QUERY joined AS WITH j AS (SELECT s.ts, s.k, s.n, o.n AS other FROM s LEFT JOIN (SELECT k, MAX(n) AS n FROM s GROUP BY k) o ON o.k = s.k) {NEWEST.format("j")};"""
c = Cluster({"ams": 3}, SQL).form()
need(Console(c, "ams-1", "joined").flows(), "no windows")
time.sleep(15)
first, newest, numbers, wrong = this_window() - 14, {}, iter(range(10**9)), []

for run in range(3):
    agent = tool("agent.log", "agent", "--format", "jsonl", "--stream", "s", "--columns", COLUMNS, "--to", c.urls(), "--source", "p", "--spool", f"spool-{run // 2}",
                 *["--key", "k"] * (run == 1), stdin=subprocess.PIPE)
    for _ in range(40):
        for n in [next(numbers) for _ in range(100)]:
            row = {"ts": 1000 * (this_window() - dice.randint(-2, 12)), "k": dice.randrange(KEYS), "n": n}
            newest[row["k"]] = max(newest.get(row["k"], (0, 0)), (row["ts"], n))
            agent.stdin.write(json.dumps(row).encode() + b"\n")
        agent.stdin.flush()
        time.sleep(0.15)
    agent.stdin.close()
    need(agent.wait() in (0, 1) and "4000 saved" in text_of("agent.log").splitlines()[-1], text_of("agent.log"))


def judge(name, rows):
    given = {row["k"]: row["n"] for row in rows}
    count = sum(given.get(key) != n for key, (_, n) in newest.items())
    say(f"{name}: {count} of {len(newest)} keys are wrong")
    wrong.extend([f"{name} has {count} wrong keys"] * (count > 0))


def judge_query(name, query):
    window = this_window() + 3
    judge(name, need(eventually(lambda: c.windows("ams-1", query, window, window).get(window), 120), f"{query} gives no window")["rows"])


for query in "plain", "joined":
    judge_query(query, query)
last = this_window() - 1
# Trios write their shares, and twins their checkpoints, once a minute.
time.sleep(80)
c.stop()
c.start(*c.nodes)
c.ready(*c.nodes)
for query in "plain", "joined":
    judge_query(query + ", after a restart", query)

open("past.sql", "w").write("CREATE QUERY past AS WITH v AS (SELECT n, k, ts FROM s) " + NEWEST.format("v"))
need(c.command("query", "create", "past.sql", "--from", str(first)).returncode == 0, "the query from the past was refused")
judge_query("from the past", "past")

need(c.command("export", "s", "s.jsonl", "--from", str(first), "--to", str(last)).returncode == 0, "no export")
open("all.sql", "w").write(SQL)
done = braid("run", "all.sql", "--query", "plain", "--input", "s=s.jsonl", "--from", str(first), "--to", str(last))
judge("braid run", json.loads(need(done.stdout.splitlines(), done.stderr)[-1])["rows"])
counted = c.command("sql", "SELECT COUNT(*) FROM s").stdout
conclude("; ".join(wrong + [f"one-off SQL counts {counted}"] * ("12000" not in counted)))
