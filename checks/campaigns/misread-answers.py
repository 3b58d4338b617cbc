#!/usr/bin/env python3
"""misread-answers.py [SEED [SECONDS]]: small and large questions go to a trio at once, while one member's history has bits that flicker or rot, files that
are cut, a full disk or a dead engine, or its node is killed. Each answer must be right or a 429 or 503, and refusals must end after each fault.
The data directories are reached by a link, and have a space in their names. It needs root and loop devices."""
import functools, operator
from rig.asking import *

own_network()
SEED, SECONDS = ([int(word) for word in sys.argv[1:]] + [1, 150][len(sys.argv) - 1:])[:2]
c = Cluster({"ams": 3}, """CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT, t VARCHAR, a INET) WITH (retention = '1 d');
CREATE TABLE notes (k BIGINT, w BIGINT, PRIMARY KEY (k));
CREATE QUERY q WITH (retention = '1 d') AS SELECT k, COUNT(*) AS n, SUM(v) AS total FROM s GROUP BY k;""", heap="512m", jit=True)
c.real_disks()
for node in c.nodes:
    os.makedirs(f"{node}/real data"), os.symlink("real data", c.data(node))
c.form()
draw, rows, tally, wrong, notes = random.Random(SEED), [], collections.Counter(), [], {k: k * k % 1009 for k in range(3000)}
c.must("tables/notes/rows", json.dumps([{"k": k, "w": w} for k, w in notes.items()]))
for n in range(12):
    rows += (some := [{"k": draw.randrange(3000), "v": draw.getrandbits(40), "t": draw.randbytes(20).hex(), "a": f"10.{n}.{draw.randrange(256)}.1"} for _ in range(20_000)])
    save(c, "ams", some)
    if n in (3, 4, 7, 8):  # A change of columns ends the open file.
        answer(c, "ams-1", "SELECT count(*) FROM s"), c.must("sql", f"ALTER STREAM s ADD COLUMN x{n} BIGINT")
xor, total = lambda values: functools.reduce(operator.xor, values), sum(row["v"] for row in rows)
in_order = sorted(rows, key=lambda row: row["t"])
QUESTIONS = {"SELECT bit_xor(v) FROM s": xor(row["v"] for row in rows), "SELECT count(*) FROM s": len(rows), "SELECT sum(total) FROM q": total,
             "SELECT sum(k * n) FROM q": sum(row["k"] for row in rows), "SELECT sum(w * n) FROM q JOIN notes USING (k)": sum(notes[row["k"]] for row in rows),
             "SELECT count(*) FROM s WHERE a << '10.5.0.0/17'": sum(row["a"].startswith("10.5.") and int(row["a"].split(".")[2]) < 128 for row in rows),
             "SELECT md5(string_agg(t, '' ORDER BY t)) FROM s": __import__("hashlib").md5("".join(row["t"] for row in in_order).encode()).hexdigest(),
             "SELECT bit_xor(v + r) FROM (SELECT v, row_number() OVER (ORDER BY t) AS r FROM s) x": xor(row["v"] + n + 1 for n, row in enumerate(in_order)),
             **{f"SELECT v FROM s WHERE t = '{row['t']}'": row["v"] for row in draw.sample(rows, 2)}}
fault = "none"


def is_answered(node, sql):
    during = fault
    status, got = ask(c, node, sql)
    tally[during, status] += 1
    if status == 200 and [str(value) for row in got for value in row.values()] != [str(QUESTIONS[sql])] or status not in (0, 200, 429, 503):
        wrong.append(f"in {during}, {node} answers {sql} with {status} {str(got)[:300]}"), say(wrong[-1])
    return status == 200


def stored(node):
    return [path for path in glob.glob(f"{c.data(node)}/history/**/*", recursive=True) if os.path.isfile(path) and not path.endswith(".so")]


def flip(path, seconds=None):
    """It changes neither the file's size nor its time."""
    with open(path, "r+b", 0) as file:
        before = os.fstat(file.fileno())
        at, bit = draw.choice([draw.randrange(before.st_size), max(0, before.st_size - draw.randrange(1, 2000))]), 1 << draw.randrange(8)
        for pause in [0] if seconds is None else [seconds, 0]:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ bit]), at), time.sleep(pause)
        os.utime(file.fileno(), ns=(before.st_atime_ns, before.st_mtime_ns))


def repeatedly(step, seconds=8):
    until = time.time() + seconds
    while time.time() < until:
        try: step()
        except (OSError, ValueError, IndexError): pass


def pieces(node):
    return [path for path in stored(node) if ("/rows/" in path or "/spool/" in path or "/results/" in path) and os.path.getsize(path) > 20_000]


def flicker(node):
    repeatedly(lambda: flip(draw.choice(pieces(node)), draw.choice([0.001, 0.02])))


def flicker_in_scratch(node):
    repeatedly(lambda: time.sleep(0.002) or flip(draw.choice([path for path in stored(node) if os.stat(path).st_nlink == 1 and os.path.getmtime(path) > time.time() - 3
                                                              and not any(f"/history/{kind}/" in path for kind in ("rows", "spool", "results"))]), 0.2))


def rot(node):
    for path in pieces(node): flip(path)
    time.sleep(4)


def cut(node):
    for path in pieces(node): os.truncate(path, draw.choice([0, 11, os.path.getsize(path) // 2, os.path.getsize(path) - 1]))
    time.sleep(4)


def fill(node):
    subprocess.run(["fallocate", "-l", str(shutil.disk_usage(node).free - draw.choice([8, 100, 230]) * 2**20), node + "/filler"], check=True)
    time.sleep(8), os.remove(node + "/filler")


def end_engines(node):
    engines = lambda: [int(pid) for path in glob.glob(f"/proc/{c.processes[node].pid}/task/*/children") for pid in text_of(path).split()]
    repeatedly(lambda: time.sleep(2) or os.kill(draw.choice(engines()), signal.SIGKILL))


def crash(node):
    c.lose_power([node]), time.sleep(2), c.start(node), c.ready(node)


def settle():
    if not eventually(lambda: all(is_answered(node, sql) for node in c.nodes for sql in list(QUESTIONS)[0:3:2]), 100):
        bug(f"refusals go on after {fault}: {[ask(c, node, sql) for node in c.nodes for sql in list(QUESTIONS)[0:3:2]]}; {c.problems()}")
    need(eventually(lambda: all(c.api("ok-to-stop?nodes=" + node)[1].get("ok") for node in c.nodes), 200, 1), f"no node may stop: {c.problems()}")


need(all(eventually(lambda: is_answered("ams-1", sql)) for sql in QUESTIONS), "no answers")
say([(path[len(WORK):], os.path.getsize(path)) for path in pieces("ams-1")])
for _ in range(4):
    in_background(lambda: is_answered(random.choice(c.nodes), random.choice(list(QUESTIONS))), 0.2)
end, kinds = time.time() + SECONDS, []
while time.time() < end:
    kinds = kinds or draw.sample([flicker, flicker_in_scratch, rot, cut, fill, end_engines, crash], 7)
    kind, node = kinds.pop(), draw.choice(c.nodes)
    say("FAULT", fault := kind.__name__, node)
    kind(node)
    need(not c.exited(), f"{c.exited()} ended in {fault}: {c.log(node)[-1500:]}")
    settle()
say(dict(sorted(tally.items())), len(c.logged("damaged")), "lines about damage;", c.logged("Exception")[:4])
conclude("\n".join(wrong[:10]))
