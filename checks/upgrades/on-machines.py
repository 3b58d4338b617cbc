#!/usr/bin/env python3
"""One machine's part in under-load.py's upgrades, when the cluster has many machines. Run it on each, with the same words and start.

It plays the jobs that `braid lab plan` gave the host, until SIGTERM. Stop the probes' hosts first, and the consoles' ten seconds later.
Nodes are restarted as a service manager would. The host with --command runs the upgrades, and writes their times to spans.json."""
import argparse, itertools, json, os, random, re, signal, subprocess, sys, threading, time

from releases import NEXT, SAME

parser = argparse.ArgumentParser(description=__doc__)
for name in "home", "plan", "host", "data", "out":
    parser.add_argument("--" + name, required=True)
parser.add_argument("--start", type=int, required=True, help="the epoch second at which the input starts")
parser.add_argument("--command", action="store_true")
parser.add_argument("--way", choices=["both", "node-by-node", "all-at-once", "none"], default="both")
parser.add_argument("--kills", action="store_true", help="of nodes as they log a step, of the placer, and of the command")
parser.add_argument("--kill", action="append", default=[], metavar="PLACE:AT:LASTING", help="a node or site, in the scenario's seconds")
options = parser.parse_args()

os.makedirs(options.out, exist_ok=True)
os.chdir(options.plan)
plan, braid = json.load(open("plan.json")), options.home + "/bin/braid"
zero = options.start + plan["scenario"]["warm_up"]
nodes = [node for site in plan["sites"] for node in site["nodes"]]
running, down_until, lab = {}, {}, []


def say(*words):
    print(f"{time.time() - zero:.2f}", *words, flush=True)


def sleep_until(second):
    time.sleep(max(0, zero + second - time.time()))


def spawn(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def launch(log, java_options, *words):
    return subprocess.Popen([braid, *words], stdout=open(f"{options.out}/{log}", "a"), stderr=subprocess.STDOUT, stdin=subprocess.DEVNULL,
                            env={**os.environ, "BRAID_JAVA_OPTS": java_options}, start_new_session=True)


def kill_group(process):
    try:
        os.killpg(process.pid, signal.SIGKILL)
    except ProcessLookupError:
        pass


def keep_running(name):
    while True:
        running[name] = launch(name + ".log", plan["scenario"]["cluster"]["java_options"],
                               "node", "--cluster", "cluster.yaml", "--name", name, "--data", f"{options.data}/{name}")
        status = running[name].wait()
        kill_group(running[name])
        if name not in down_until:
            say("FAILED:", name, "ended by itself with", status)
        time.sleep(max(0, down_until.pop(name, time.time() + 2) - time.time()))


def kill(name, seconds, why):
    say("killed", name, why)
    down_until[name] = time.time() + seconds
    kill_group(running[name])


def strike(name):
    """Every sixth site loses one node at a step of each upgrade. The placer dies at fixed times, and at the switch's commit."""
    site = next(i for i, site in enumerate(plan["sites"]) if any(node["name"] == name for node in site["nodes"]))
    words = ["is PREPARING", "is READY", "Handing over to", "takes over"][site // 6 % 4]
    is_victim, struck, placer = site % 6 == 0 and name.endswith(f"-{1 + site // 6 % 3}"), set(), None
    times, log = [40, 100, 160], open(f"{options.out}/{name}.log", "a+")
    while True:
        if times and time.time() > zero + times[0] and times.pop(0) and placer == name:
            kill(name, 6, "as the placer")
        if not (line := log.readline()):
            time.sleep(0.005)
        elif found := re.search(r"with the placer on ([\w-]+)", line):
            placer = found[1]
        elif "cluster switches" in line and placer == name and "commit" not in struck:
            struck.add("commit"), kill(name, 6, "as the placer, at the commit")
        elif is_victim and words in line and (release := re.search(r"Braid (\S+)", line)[1]) not in struck:
            struck.add(release), kill(name, 6, "at: " + line.strip())


def upgrade(name, *words):
    began = time.time() - zero
    for turn in itertools.count():
        say(name, "begins")
        command = launch("command.log", "-Xmx256m -XX:TieredStopAtLevel=1", "upgrade", *words)
        try:
            status = command.wait(random.uniform(5, 25) if options.kills and turn < 4 else None)
        except subprocess.TimeoutExpired:
            kill_group(command), say("killed the command")
            continue
        say(name, "exits with", status)
        if status == 0 or not options.kills or turn > 12:
            break
    ended = time.time() - zero
    time.sleep(60 if name == "all at once" else 5)
    return name, {"began": began, "ended": ended, "until": time.time() - zero, "status": status}


def command():
    own = subprocess.check_output([braid, "--version"], text=True).split()[1]
    steps = [("canary", SAME, "--canary", nodes[0]["name"]), ("node by node", SAME), ("back again", own)] * (options.way in ("both", "node-by-node"))
    sleep_until(20)
    spans = []
    for step in steps + [("all at once", NEXT)] * (options.way in ("both", "all-at-once")):
        spans.append(upgrade(*step))
        json.dump(dict(spans), open(options.out + "/spans.json", "w"))
    say("the upgrades are over")


def meter():
    """The machine's busy share in each second, which includes the standbys."""
    with open(options.out + "/busy.txt", "w", buffering=1) as out:
        before = [0] * 8
        while True:
            time.sleep(1 - time.time() % 1)
            now = [int(each) for each in open("/proc/stat").readline().split()[1:9]]
            spent, before = [a - b for a, b in zip(now, before)], now
            print(round(time.time() - zero) - 1, 100 - 100 * (spent[3] + spent[4]) // sum(spent), 100 * spent[7] // sum(spent), file=out)


def end(*_):
    for process in lab:
        process.terminate()
    for process in lab:
        process.wait()
    for name in running:
        kill(name, 60, "at the end")
    os._exit(0)


signal.signal(signal.SIGTERM, end)
spawn(meter)
for node in (node for node in nodes if node["host"] == options.host):
    spawn(keep_running, node["name"])
    if options.kills:
        spawn(strike, node["name"])
    for place, at, lasting in (each.split(":") for each in options.kill):
        if place in (node["name"], node["site"]):
            threading.Timer(zero + float(at) - time.time(), kill, [node["name"], float(lasting), "by the clock"]).start()
for job in "load", "watch":
    if options.host in plan[job + "_shares"]:
        lab.append(launch(job + ".log", "", "lab", job, "--plan", ".", "--host", options.host, "--start", str(options.start), "--out", options.out))
if options.command:
    spawn(command)
signal.pause()
