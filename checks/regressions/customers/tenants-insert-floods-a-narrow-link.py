#!/usr/bin/env python3
"""A console site has a link of 5 Mbit/s, which is nearly idle. There, a customer with 1,990 rules adds five more, one after another.
That must work, and another customer's alerts must stay on time. With --control the staff reads the whole table as often. Needs tc and nft."""
import uuid
from rig.customers import *

own_network()
console = {"nodes": 1, "streams": []}
c = Cluster({"ams": 3, "fra": console, "lon": console, "nyc": console}, RECIPE, places=PLACES)
c.wide_area(40)
c.form()
busy, other = token_of(c, "aurora"), token_of(c, "borealis")
c.probe("ams")
c.must("sql", "INSERT INTO holdings VALUES ('aurora', '10.9.0.0/16'), ('borealis', '10.0.0.0/16')")
c.must("tables/rules/rows", json.dumps(
    [dict(customer="aurora", name=f"{uuid.uuid4()} " + "loss at the edge " * 8, kind="loss", prefix=f"10.9.{k % 256}.0/24", threshold=5) for k in range(1990)]
    + [dict(customer="borealis", name=str(uuid.uuid4()), kind="latency", prefix="10.0.0.0/16", threshold=0) for _ in range(500)]))
for line in ("qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate 5mbit", "qdisc add dev lo parent 1:1 pfifo limit 60",
             f"filter add dev lo parent 1: protocol ip u32 match ip dport {c.peers['nyc-1']} 0xffff flowid 1:1"):
    subprocess.run(["tc", *line.split()], check=True)
carried = lambda: int(subprocess.run("tc -s class show dev lo".split(), capture_output=True, text=True).stdout.split("Sent ")[1].split()[0])
delays = {}


def listen():
    for kind, event in server_events(c.request("nyc-1", "/v1/queries/customer_alerts/windows", token=other, timeout=120)):
        if kind == "window":
            delays[event["window"]] = now() - 1000 * (event["window"] + 1)


spawn(listen)
time.sleep(10)
before = carried()
time.sleep(10)
first, usual, before = this_window(), (carried() - before) // 10, carried()
need(all(delays.get(window, 9999) < 1500 for window in range(first - 10, first - 2)), "windows were late beforehand")
answers = []
for k in range(5):
    text = f"INSERT INTO rules (customer, name, kind, prefix, threshold) VALUES ('aurora', 'new {k}', 'loss', '10.9.0.0/24', 5)"
    began = time.time()
    status, _ = c.call("nyc-1", "/v1/tables/rules/rows") if CONTROL else c.call("nyc-1", "/v1/sql", text, token=busy)
    answers.append(status)
    say(status, f"after {time.time() - began:.1f} s")
time.sleep(15)
during = [delays.get(window, now() - 1000 * (window + 1)) for window in range(first, this_window() - 3)]
late = [delay for delay in during if delay > 2000]
say("delays in ms:", during, c.problems())
verdict(int(len(late) > 1 or set(answers) != {200}),
        f"the requests got {answers}; the link, which usually takes {usual // 1000} kB/s, carried {(carried() - before) // 10**6} MB; "
        f"{len(late)} of the other customer's {len(during)} windows were late, and the slowest took {max(during)} ms")
