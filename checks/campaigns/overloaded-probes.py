#!/usr/bin/env python3
"""A trio on one core gets several times what it can take from 30 of examples/probe.py, and then little. Meanwhile the console must hear `stale`.
Afterwards it must be on time again, and every window must count just the rows that receipts called on time. The argument is the core."""
from rig import *

sys.path.insert(0, HOME + "/examples")
import probe

own_network()
c = Cluster({"ams": 3}, TOTALS)
# With its parser interpreted, one Python process can overload it.
c.java += " -XX:CompileCommand=quiet -XX:CompileCommand=exclude,com.fasterxml.*::* -XX:CompileCommand=exclude,dev.braid.frame.*::*"
c.form()
for process in c.processes.values():
    subprocess.run(["taskset", "-apc", (sys.argv[1:] + ["0"])[0], str(process.pid)], check=True, stdout=subprocess.DEVNULL)
receipts, requests, rate = [], [], 5


class Recorded(probe.Probe):
    def ask(self, *arguments):
        requests.append(None)
        super().ask(*arguments)

    def deliver_patiently(self, body):
        status, reply = super().deliver_patiently(body)
        need(status == 200, f"a batch got {status} {reply}")
        head = json.loads(body[:body.index(b', "rows"')] + b"}")
        for window in range(head["from"] // 1000, head["until"] // 1000 + 1):
            receipts.append((window, body.count(b'"ts":%d' % window), window in reply["late_windows"]))
        return status, reply

    def feed(self):
        with self.lock:
            self.newest = max(now(), self.start, self.newest)
            self.rows += [(self.newest, f'{{"ts":{self.newest},"v":1,"t":"a\\u0041"}}')] * rate


probes = [Recorded(f"p{number}", "s", c.urls().split(","), c.token) for number in range(30)]
in_background(lambda: [each.feed() for each in probes], 0.25)
console = c.watch("ams-1", "q")
time.sleep(10)
need(c.flowing(), "it was not on time before")
first, rate, most_behind, silent = this_window(), 800, 0, 0
for second in range(20):
    time.sleep(1)
    behind = this_window() - console.last()
    most_behind = max(most_behind, behind)
    silent += behind > 5 and not c.statuses["ams-1", "q"]["stale"]
rate, fell = 5, time.time()
need(most_behind > 5, "it was not overloaded")
if not c.flowing(240):
    bug(f"it stays behind: {c.behind()} {c.exited()}")
say(f"{most_behind} s behind when the load fell, and on time {time.time() - fell:.0f} s later; {len(requests)} requests")
last = this_window()
for each in probes:
    each.close()
got = c.windows("ams-1", "q", first, last)
wrong = [w for w in range(first, last + 1) if got[w]["rows"][0]["n"] != sum(rows for window, rows, late in receipts if window == w and not late)]
late = sum(rows for window, rows, late in receipts if late and window >= first)
verdict(int(bool(wrong or silent or late)), f"{len(wrong)} wrong windows, {late} late rows, and {silent} s far behind without `stale`")
