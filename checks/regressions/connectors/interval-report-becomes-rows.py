#!/usr/bin/env python3
"""Runs a real fping in each mode, against a host that answers, one that is silent and one with no route, and gives the agent each run and each
sequence of two. The rows must be fping's own totals, or be fewer with a refusal, and a report must be refused. The same goes for --targets.
With --control no run prints a report. No cluster is needed."""
import itertools
from concurrent.futures import ThreadPoolExecutor
from rig import *

need(shutil.which("fping"), "fping is not installed")
own_network()
for words in "link add near type veth peer name far", "address add 10.1.0.1/24 dev near", "link set near up", "link set far up", "neighbour add 10.1.0.9 lladdr 2:0:0:0:0:9 dev near":
    subprocess.run(["ip", *words.split()], check=True)
TARGETS = ["127.0.0.2", "10.1.0.9", "10.2.0.9"]
MODES = [("-c 3", None), ("-C 3 -D", None), ("-q -c 3", None), ("-q -C 3", None), ("-l -D -s", signal.SIGINT)]
if not CONTROL:
    MODES += [("-c 7 -Q 1", None), ("-q -c 7", signal.SIGQUIT), ("-c 7 -D", signal.SIGQUIT)]


def record(options, number):
    fping = subprocess.Popen(f"fping -A -p 200 {options}".split() + TARGETS, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(0.7)
    if number:
        fping.send_signal(number)
    text = fping.communicate()[0]
    totals = dict((target, int(sent) if sent else len(times.split())) for target, sent, times in re.findall(r"^(\S+) +: (?:xmt/rcv/%loss = (\d+).*|([-\d. ]+))$", text, re.M))
    return options, text, collections.Counter(totals)


def fault(runs):
    text = "".join(run[1] for run in runs)
    done = braid("agent", "--format", "fping", "--print", text=text)
    rows, real = collections.Counter(json.loads(line)["target"] for line in done.stdout.splitlines()), sum((run[2] for run in runs), collections.Counter())
    sound = done.returncode and rows <= real if re.search(r"\[\d\d:\d\d:\d\d]", text) else not done.returncode and rows == real
    return not sound and f"{[run[0] for run in runs]} exits {done.returncode} with {dict(rows)} for {dict(real)}"


recorded = [record(*mode) for mode in MODES]
wrong = list(filter(None, ThreadPoolExecutor(4).map(fault, [[run] for run in recorded] + list(itertools.product(recorded, repeat=2)))))
open("targets", "w").write("\n".join(TARGETS + ["127.0.0.2  # again"]))
agent = tool("rows", "agent", "--format", "fping", "--print", "--targets", "targets")
eventually(lambda: agent.poll() is not None or text_of("rows").count(TARGETS[2]) >= 5)
kill(agent)
rows = collections.Counter((row["target"], row["rtt_us"] is None) for row in map(json.loads, re.findall("^{.*}$", text_of("rows"), re.M)))
if set(rows) != {(target, target != TARGETS[0]) for target in TARGETS} or max(rows.values()) - min(rows.values()) > 2:
    wrong.append(f"--targets gives {dict(rows)}")
print(*wrong, text_of("rows")[-600:], sep="\n")
conclude(wrong and f"{len(wrong)} inputs are misread, such as {wrong[0]}")
