#!/usr/bin/python3
"""panels.py [PANELS] [SECONDS]: so many of the shipped dashboard's panels each poll one node every 5 s, through a pool of 100 connections
as Grafana's. Each asks about the last 15 minutes, up to its own present. It prints the answers' delays, their CPU, and the late windows.
With DISTINCT=1 no two panels ask alike, so none shares an answer. CORES sets how many the nodes believe that they have, and AGE the seconds of results."""
import queue
from rig.pgport import *

PANELS, SECONDS = [int(word) for word in sys.argv[1:3]] + [500, 60][len(sys.argv[1:3]):]
PERIOD, POOL, AGE = 5, 100, int(os.environ.get("AGE", 120))
c, at = Cluster({"ams": 3}, open(HOME + "/examples/lanternet.sql").read(), ["measurements"], heap="1g", jit=True), port()
c.site("ams")["nodes"][0]["postgres"] = f"127.0.0.1:{at}"
c.java += f" -XX:ActiveProcessorCount={os.environ.get('CORES', len(os.sched_getaffinity(0)))}"
c.save()
address = f"postgresql://braid:{c.braid('token', '--role', 'read').stdout.strip()}@127.0.0.1:{at}/braid"
c.form()
Probe(c, c.nodes, "p", lambda: [{"target": f"10.0.{n % 40}.1", "rtt_us": random.randint(1000, 90000)} for n in range(160)], stream="measurements")
console = Console(c, "ams-1", "anomalies")
statements = [target["rawSql"] for panel in json.load(open(HOME + "/deploy/grafana/results.json"))["panels"] for target in panel.get("targets", [])]
pool, delays, failures = queue.LifoQueue(), [], []
for _ in range(POOL):
    pool.put(psycopg.connect(address, autocommit=True, cursor_factory=psycopg.ClientCursor))


def expanded(panel):
    stamp = lambda seconds: time.strftime("'%Y-%m-%dT%H:%M:%S", time.gmtime(seconds)) + f".{int(seconds % 1 * 1000):03}Z'"
    present, statement = time.time(), statements[panel % len(statements)]
    if os.environ.get("DISTINCT"):
        statement = statement.replace(" WHERE ", f" WHERE region <> 'nowhere {panel}' AND ")
    return (statement.replace("$__timeGroupAlias(window_time, $__interval)", 'floor(extract(epoch from window_time)/5)*5 AS "time"')
            .replace("$__timeFilter(window_time)", f"window_time BETWEEN {stamp(present - 900)} AND {stamp(present)}")
            .replace("${prefix:sqlstring}", "'10.0.7.0/24'"))


def poll(panel, start, end):
    due = start + PERIOD * panel / PANELS
    while due < end:
        time.sleep(max(0, due - time.time()))
        connection = pool.get()
        try:
            if not connection.execute(expanded(panel)).fetchall():
                failures.append("no rows")
            delays.append(time.time() - due)
        except psycopg.Error as error:
            failures.append(str(error)[:80])
        pool.put(connection)
        due += PERIOD * max(1, int((time.time() - due) / PERIOD) + 1)


def cpu_seconds():
    """Of the node, and of its engines."""
    pid = c.processes["ams-1"].pid
    children = [int(child) for path in glob.glob(f"/proc/{pid}/task/*/children") for child in open(path).read().split()]
    used = lambda process: sum(map(int, open(f"/proc/{process}/stat").read().rsplit(")")[1].split()[11:13])) / 100
    return used(pid), sum(map(used, children))


def run(seconds):
    delays.clear(), failures.clear()
    start = time.time()
    threads = [threading.Thread(target=poll, args=(panel, start, start + seconds)) for panel in range(PANELS)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]


time.sleep(max(0, AGE - 15))
run(15)
before, first = cpu_seconds(), this_window()
run(SECONDS)
node, engines = (1000 * (after - earlier) / len(delays) for after, earlier in zip(cpu_seconds(), before))
delays.sort()
late = sum(window["late"] for window in console.windows if window["window"] >= first)
print(f"{len(delays)} answers of {PANELS * SECONDS // PERIOD} due, {len(failures)} failures {set(failures) or ''}; p50 {delays[len(delays) // 2]:.2f} s, p99 {delays[len(delays) * 99 // 100]:.2f} s; "
      f"ms of CPU for each: node {node:.1f}, engines {engines:.1f}; {late} late windows")
conclude(bool(failures or late) and "some panels failed, or windows were late")
