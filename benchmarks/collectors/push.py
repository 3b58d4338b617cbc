#!/usr/bin/python3
"""push.py prometheus|otlp [SECONDS]: eight senders push requests of 2,000 samples, with four labels, to an agent on one core.
It prints the rows a second that real nodes saved, and the agent's CPU for each."""
from rig.pushing import *

FORMAT, SECONDS = sys.argv[1], int((sys.argv + ["20"])[2])
COLUMNS = "ts TIMESTAMP NOT NULL, metric VARCHAR, value DOUBLE, target INET, job VARCHAR"
c = Cluster({"ams": 3}, f"CREATE STREAM s ({COLUMNS}); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;", heap="1g", jit=True).form()
agent = Listening(c, "--stream", "s", "--columns", COLUMNS, format=FORMAT, jvm="-XX:ActiveProcessorCount=1")
need(eventually(lambda: "listening" in open("agent.log").read()), "the agent doesn't listen")
subprocess.run(["taskset", "-apc", str(max(os.sched_getaffinity(0))), str(agent.process.pid)], check=True, capture_output=True)
SOME_TIME = 1_800_000_000_123
labels = [{"target": f"10.{n % 7}.{n // 256}.{n % 256}", "job": f"job-{n % 11}", "instance": f"host-{n}.example.net:9115", "module": "icmp"} for n in range(2000)]
if FORMAT == "prometheus":
    stamp = varint
    template = b"".join(series({"__name__": "probe_duration_seconds", **its}, SOME_TIME, random.random()) for its in labels)
else:
    stamp = lambda millis: struct.pack("<Q", millis * 10**6)
    point = lambda its: field(1, b"".join(field(7, field(1, k.encode()) + field(2, field(1, v.encode()))) for k, v in its.items())
                              + b"\x19" + stamp(SOME_TIME) + b"\x21" + struct.pack("<d", random.random()))
    template = field(1, field(2, field(2, field(1, b"probe.duration") + field(5, b"".join(map(point, labels))))))
saved = [0] * 8


def send(sender):
    body = template.replace(b"job-", b"job%c" % (97 + sender))
    while True:
        saved[sender] += 2000 * (agent.post(snappy(body.replace(stamp(SOME_TIME), stamp(now())))) in (200, 204))


def cpu_seconds():
    return sum(map(int, open(f"/proc/{agent.process.pid}/stat").read().split()[13:15])) / 100


for sender in range(8):
    spawn(send, sender)
time.sleep(20)
rows, cpu = sum(saved), cpu_seconds()
time.sleep(SECONDS)
rows, cpu = sum(saved) - rows, cpu_seconds() - cpu
fine(f"{rows / SECONDS:,.0f} rows a second, and {1e6 * cpu / rows:.2f} µs of the agent's CPU for each; {open('agent.log').read().splitlines()[-1]}")
