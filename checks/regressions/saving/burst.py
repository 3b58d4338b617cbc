#!/usr/bin/env python3
"""burst.py SECONDS: three agents fill a trio's volumes in about so many seconds, and go on with small rows. Does the site recover?"""
from rig import *
N = ["a-1", "a-2", "a-3"]
def test(c):
    for n in N:
        os.mkdir(f"{WORK}/{n}")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24m", "tmpfs", f"{WORK}/{n}"], check=True)
    c.form()
    agents = []
    for k in range(3):
        agents.append(subprocess.Popen([c.home + "/bin/braid", "agent", "--format", "jsonl", "--stream", "s", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR", "--source", f"p{k}", "--spool", WORK + "/spool",
        "--to", ",".join(f"http://127.0.0.1:{c.ports[n]}" for n in N)], env=dict(os.environ, BRAID_TOKEN=c.token, BRAID_JAVA_OPTS="-Xmx128m -XX:TieredStopAtLevel=1"), text=True, stdin=subprocess.PIPE, stderr=open(f"{WORK}/p{k}.log", "w"), start_new_session=True))
        c.processes[f"p{k}"] = agents[-1]
    def feed(size):
        for a in agents:
            if a.poll() is None:
                try: a.stdin.write(json.dumps({"v": 1, "t": os.urandom(size).hex()}) + "\n"); a.stdin.flush()
                except OSError: pass
    feed(1); time.sleep(6)
    for _ in range(400): feed(12000); time.sleep(int(sys.argv[1]) / 400)
    began = time.time()
    while time.time() < began + 840:
        for _ in range(20): feed(1); time.sleep(1)
        status, reply = c.post("a-1", {"source": "by-hand", "rows": [{"v": 1}]})
        say(int(time.time() - began), status, reply, [shutil.disk_usage(f"{WORK}/{n}").free >> 10 for n in N], c.warnings("a-1"), c.exited())
        if status == 200 and not c.warnings("a-1"): break
    say(*[c.log(f"p{k}")[-400:] for k in range(3)]); say(c.log("a-1")[-1500:])
    say(c.braid("status").stdout)
    w = now() // 1000 - 3
    (fine if status == 200 and c.windows_in_time("a-1", "q", w, w, seconds=10) else bug)(f"after {time.time() - began:.0f} s: {status} {reply}")
test(Cluster({"a": 3}, TOTALS, jit=True, patience=6, retention="60s"))
