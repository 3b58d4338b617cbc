#!/usr/bin/env python3
"""Run beside `lab run heavy.yaml --out DIR`, with DIR. It prints the CPU of history's threads, and then asks 50 heavy questions and one that runs out of memory."""
import collections, concurrent.futures, glob, json, os, re, sys, time, urllib.request

directory = sys.argv[1]
token = json.load(open(directory + "/tokens.json"))["read"]
address = re.search(r'http"?: *"?([\d.:]+)', open(directory + "/cluster.yaml").read())[1]
nodes = [os.path.dirname(p) for p in glob.glob("/proc/[0-9]*/cmdline") if os.path.exists(p) and re.search(f"\0node\0.*{directory}", open(p).read())]


def cpu():
    seconds = collections.Counter()
    for node in nodes:
        seconds["all"] += sum(map(int, open(node + "/stat").read().split()[13:15])) / 100
        for task in glob.glob(node + "/task/*"):
            if open(task + "/comm").read().startswith(("rows-", "history-")):
                seconds["history"] += int(open(task + "/schedstat").read().split()[0]) / 1e9
    return seconds


def ask(sql):
    began = time.time()
    try:
        urllib.request.urlopen(urllib.request.Request(f"http://{address}/v1/select", sql.encode(), {"Authorization": "Bearer " + token})).read()
        return "200", time.time() - began
    except urllib.error.HTTPError as refusal:
        return f"{refusal.code} {refusal.read().decode()}", time.time() - began


before = cpu()
time.sleep(30)
print("cores:", {name: round(seconds / 30, 3) for name, seconds in (cpu() - before).items()}, flush=True)
questions = ["SELECT length(string_agg(repeat(target, 50), ',')) FROM (SELECT repeat(target, 50) AS target FROM measurements GROUP BY 1, ts, rtt_us)"] + [
    f"SELECT source, rtt_us % {n} AS k, avg(rtt_us), max(target) FROM measurements GROUP BY ALL ORDER BY 3 DESC LIMIT 20" for n in range(2, 52)]
with concurrent.futures.ThreadPoolExecutor(len(questions)) as pool:
    outcomes = list(pool.map(ask, questions))
print(dict(collections.Counter(outcome for outcome, _ in outcomes)), f"the last after {max(seconds for _, seconds in outcomes):.0f} s")
