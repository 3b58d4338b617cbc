#!/usr/bin/env python3
"""Three agents send through the manual's nginx settings, and one node freezes for 20 s. No row may be lost, and no window late.
--control: no freeze. --direct: the same freeze, with agents that have the nodes' own addresses. --python: probe.py in place of each agent."""
import re
from rig import *

PYTHON = "--python" in sys.argv
SQL = "CREATE QUERY q AS SELECT COUNT(*) AS n FROM measurements;"
NGINX = """daemon off; master_process off; pid nginx.pid; error_log nginx.log; events {}
http { access_log off; client_body_temp_path t1; proxy_temp_path t2; fastcgi_temp_path t3; uwsgi_temp_path t4; scgi_temp_path t5;
  upstream braid { %s }
  server { listen 127.0.0.1:%d; location /braid/ { proxy_pass http://braid/; proxy_set_header X-Forwarded-Proto $scheme; proxy_pass_header X-Accel-Buffering; client_max_body_size 16m; } } }
"""


def scenario(c):
    need(shutil.which("nginx"), "nginx is not installed")
    port, agents, sent = FIRST_PORT + 50, [f"agent-{k}" for k in range(3)], 0
    open("nginx.conf", "w").write(NGINX % (" ".join(f"server 127.0.0.1:{p};" for p in c.ports.values()), port))
    c.processes["nginx"] = subprocess.Popen(["nginx", "-p", WORK, "-e", "nginx.log", "-c", "nginx.conf"])
    to = ",".join(f"http://127.0.0.1:{p}" for p in c.ports.values()) if "--direct" in sys.argv else f"http://127.0.0.1:{port}/braid/"
    c.watch("ams-1", "q")
    for name in agents:
        c.processes[name] = subprocess.Popen(
            [sys.executable, HOME + "/examples/probe.py", name, "measurements", to] if PYTHON else
            [HOME + "/bin/braid", "agent", "--format", "csv", "--stream", "measurements", "--columns", "ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, x BIGINT", "--to", to, "--site", "ams", "--source", name, "--spool", name],
            stdin=subprocess.PIPE, stdout=open(name + ".log", "w"), stderr=subprocess.STDOUT, text=True, bufsize=1,
            env={**os.environ, "BRAID_TOKEN": c.token, "BRAID_SITE": "ams", "BRAID_JAVA_OPTS": "-Xmx128m -XX:TieredStopAtLevel=1"})
        if not PYTHON: c.processes[name].stdin.write("ts,k,x\n")

    def feed(seconds):
        nonlocal sent
        for _ in range(20 * seconds):
            for name in agents: c.processes[name].stdin.write('{"k": 1, "x": 1}\n' if PYTHON else f"{now()},1,1\n"); sent += 1
            time.sleep(0.05)

    # Rows that wait over 5 s for an agent to start are late by the agent's own rule.
    need(eventually(lambda: re.search(r"^braid_ingest_awaited_sources\S* 3\b", c.call("ams-1", "/metrics")[1], re.M), 60), "the senders did not start")
    feed(12)
    windows = c.seen["ams-1", "q"]
    need(windows and windows[-1]["rows"][0]["n"] and not c.behind(), "no rows arrive: " + open("agent-0.log").read()[-300:])
    need(not any(w["missing_sources"] for w in windows), "a source was given up on before the fault")
    if not CONTROL: say("freezing ams-3 for 20 s"); c.pause("ams-3")
    feed(20); c.resume("ams-3"); feed(6)
    for name in agents: c.processes[name].stdin.close()
    for name in agents: say(name, "exits", c.processes[name].wait(40), open(name + ".log").read().splitlines()[-1:])
    time.sleep(3); need(c.flowing(), "no windows afterwards")
    for line in [l for l in open("ams-1.log") if "gave up" in l][:3]: print(line, end="")
    counted = sum(w["rows"][0]["n"] for w in windows)
    worst = max(w["got"] - 1000 * w["window"] - 1000 for w in windows[3:])
    verdict(int(counted != sent or worst > 2000), f"the windows count {counted} of {sent} rows; the worst came {worst} ms after its end")


Cluster({"ams": 3}, NUMBERS + SQL).run(scenario)
