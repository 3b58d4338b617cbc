#!/usr/bin/env python3
"""Upgrades a real cluster under its share of Lanternet's load: a canary, node by node, back again, and then all at once.

The lab checks every window, receipt and export. Without faults, going node by node may make no window late, and the switch at most five."""
import argparse, json, os, random, signal, subprocess, sys, time

from releases import NEXT, ROOT, SAME, install

DEADLINE_MS = 2000
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("directory", help="for the releases, which a later run uses again, and the runs' files")
parser.add_argument("--sites", type=int, default=5, help="of three nodes each; Lanternet has 60")
parser.add_argument("--way", choices=["both", "node-by-node", "all-at-once"], default="both")
parser.add_argument("--fault", choices=["nodes", "placer", "command", "site"],
                    help="kills that again and again, or cuts a site off, for the first --fault-seconds")
parser.add_argument("--fault-seconds", type=int, default=120)
parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="changes the lab's scenario")
options = parser.parse_args()

home = install(options.directory)
own = subprocess.check_output([home + "/bin/braid", "--version"], text=True).split()[1]
out = f"{os.path.abspath(options.directory)}/run-{int(time.time())}"
share = lambda figure, least=1: max(least, figure * options.sites // 60)
steps, times = [], range(random.randrange(5, 15), options.fault_seconds, 25)
if options.fault == "site":
    steps = [{"at": 0, "do": "impair", "lasting": options.fault_seconds, "paths": {"between": ["syd", "*"], "cut": True}}]
for at in times if options.fault in ("nodes", "placer") else []:
    field = '"placer"' if options.fault == "placer" else '(?s)(?:.*?"name"){%d}' % random.randint(1, 3 * options.sites)
    steps += [{"at": at, "do": "braid", "run": "nodes list --json", "prints": field + r' : "(?<victim>[\w-]+)"', "within": 60},
              {"at": at, "do": "kill", "nodes": "${victim}", "lasting": 6}]
scenario = {
    "extends": ROOT + "/scenarios/lanternet.yaml", "warm_up": 75, "duration": 600 + 20 * options.sites, "steps": steps,
    "cluster": {"sites": options.sites}, "probes": {"count": share(4000), "rows_per_second": share(400_000)},
    "consoles": {"count": share(200), "sites": share(12, 3)},
    "queries": {"leave_out_after": "5 s" if options.fault == "site" else ""},
    "expect": {"timed": False, "may_leave_out": ["syd"] if options.fault == "site" else []}}
json.dump(scenario, open(out + ".yaml", "w"))
lab = subprocess.Popen([home + "/bin/braid", "lab", "run", out + ".yaml", "--out", out, *[f"--set={each}" for each in options.set]])
faulty_until, spans, failures = 0, {}, []


def braid(*words, **more):
    return subprocess.run([home + "/bin/braid", *words], cwd=out, env={**os.environ, "BRAID_JAVA_OPTS": "-Xmx256m -XX:TieredStopAtLevel=1"}, **more)


def upgrade(name, *words):
    """Runs the command, and under faults again until it succeeds."""
    began = time.time()
    while True:
        is_faulty = time.time() < faulty_until
        print(f"== {name}: braid upgrade", *words, flush=True)
        try:
            status = braid("upgrade", *words, timeout=random.uniform(2, 12) if is_faulty and options.fault == "command" else None).returncode
        except subprocess.TimeoutExpired:
            continue
        if status == 0 or not is_faulty or (options.fault == "site" and name != "all at once"):
            break
    if status != 0 and not is_faulty:
        failures.append(f"{name} exited with {status}")
    ended = time.time()
    time.sleep(60 if name == "all at once" else 5)
    spans[name] = began, ended, time.time()


try:
    # The load begins once every node is ready, and the first window then reaches the file.
    while not (os.path.exists(out + "/windows.jsonl") and os.path.getsize(out + "/windows.jsonl")):
        if lab.poll() is not None:
            sys.exit(2)
        time.sleep(0.5)
    time.sleep(scenario["warm_up"] + 10 * (options.fault == "site"))
    faulty_until = time.time() + options.fault_seconds + 20 if options.fault else 0
    if options.way != "all-at-once":
        upgrade("canary", SAME, "--canary", json.loads(braid("nodes", "list", "--json", capture_output=True).stdout)["nodes"][0]["name"])
        upgrade("node by node", SAME)
        upgrade("back again", own)
    if options.way != "node-by-node":
        upgrade("all at once", NEXT)
    time.sleep(max(0, faulty_until - time.time()))
    listed = json.loads(braid("nodes", "list", "--json", capture_output=True).stdout)["nodes"]
    wanted = own if options.way == "node-by-node" else NEXT
    failures += [f"{node['name']} runs {node.get('release')}" for node in listed if node.get("release") != wanted]
    braid("status")
finally:
    lab.send_signal(signal.SIGTERM)
    lab.wait()

report = json.load(open(out + "/report.json"))
failures += [finding["examples"][0] for finding in report["notes"] if finding["promise"].lower() == "no_late_rows"]
worst = {}
for delays in report["delays"].values():
    for second, millis in delays["worst_ms_by_second"].items():
        window = report["first_measured_window"] + int(second)
        worst[window] = max(millis, worst.get(window, 0))
for name, (began, ended, until) in spans.items():
    delays = [millis for window, millis in sorted(worst.items()) if began - 2 <= window < until]
    late = [millis for millis in delays if millis > DEADLINE_MS]
    print(f"{name}: {ended - began:.0f} s, {len(late)} of {len(delays)} windows late at some console, the worst after {max(delays)} ms", late[:20])
    if not options.fault and len(late) > (5 if name == "all at once" else 0):
        failures.append(f"{name} made {len(late)} windows late")
print("\n".join(failures) or "The upgrades held." * (lab.returncode == 0), out, sep="\n")
sys.exit(1 if failures or lab.returncode else 0)
