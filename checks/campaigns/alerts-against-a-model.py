#!/usr/bin/env python3
"""Draws edits, mutes and deletions of latency rules, restarts the only alerting node, and makes results stale with a restart in between.
A real Alertmanager must fire what a model of docs/recipes.md and docs/monitoring.md says. It takes five minutes; SEED draws another run."""
import random
from rig import *

draw = random.Random(int(os.environ.get("SEED", 1)))
RULES, EDITING, STALE, SLACK = 40, 80, 100, 20
url, firing = alertmanager()
c = Cluster({"ams": {"nodes": 3, "consoles": False}, "noc": {"nodes": 1, "streams": []}}, LANTERNET + text_of(HOME + "/examples/customers.sql"),
            heap="768m", alertmanager={"urls": [url], "queries": ["customer_alerts"]}).form()
c.must("sql", "INSERT INTO holdings VALUES ('aurora', '10.0.0.0/16')")
start = this_window() + 5
slow, texts, samples, outages = set(), {rule: [] for rule in range(RULES)}, [], []


def measure():
    for window in range(start, start + EDITING):
        time.sleep(max(0, window - 5 - time.time()))
        rules = [rule for rule in range(RULES) if random.Random(f"{rule} {window - start}").random() < 0.2]
        rows = [dict(ts=1000 * window, target=f"10.0.{rule}.1", rtt_us=150_000 if rule in rules else 20_000) for rule in range(RULES)]
        if not c.must("streams/measurements/batches", {"source": "probe", "rows": rows})["late_windows"]:
            slow.update((rule, window) for rule in rules)


def change(rule):
    text = None if draw.random() < 0.2 else (draw.choice([100, 5000]), draw.choice([1, 3, 8]), draw.random() < 0.4)
    sql = f"DELETE FROM rules WHERE name = '{rule}'" if not text else (
        "INSERT INTO rules (customer, name, kind, prefix, threshold, seconds, muted_until) VALUES "
        f"('aurora', '{rule}', 'latency', '10.0.{rule}.0/24', {text[0]}, {text[1]}, " + ("TIMESTAMP '2100-01-01 00:00:00')" if text[2] else "NULL)"))
    texts[rule].append((c.must("sql", sql)["from_window"], text))


def restart():
    began = time.time()
    c.kill("noc-1")
    c.start("noc-1")
    need(eventually(lambda: c.call("noc-1", "/metrics")[0], 30), "the node did not start")
    outages.append((began, time.time() + SLACK))


def rows_of(rule):
    """The windows in which the rule's alert is open, each with whether it is muted."""
    bad, met, was_muted = [], None, False
    for window in range(start, start + EDITING + 45):
        limit, seconds, muted = ([None] + [text for first, text in texts[rule] if first <= window])[-1] or (None, 1, False)
        if limit == 100 and (rule, window) in slow:
            bad.append(window)
        if limit == 100 and sum(second > window - 10 for second in bad) >= seconds:
            met = window
        if limit == 100:
            was_muted = muted
        if met and window <= met + 30:
            yield window, muted or was_muted


spawn(measure)
in_background(lambda: samples.append((time.time(), {int(alert["labels"]["name"]) for alert in firing()})), 1)
while this_window() < start + EDITING:
    change(draw.randrange(RULES))
    time.sleep(0.4)
    if not outages and this_window() > start + EDITING // 2:
        restart()
time.sleep(8)
stale_from = time.time()
c.kill(*c.at["ams"])
time.sleep(50)
restart()
time.sleep(max(0, stale_from + STALE - time.time()))
stale_until = time.time()
c.start(*c.at["ams"])
resolved = eventually(lambda: not firing(), 150)

wrong, rows = {}, {rule: list(rows_of(rule)) for rule in range(RULES)}
sent = {rule: [window for window, muted in rows[rule] if not muted] for rule in rows}
for at, fired in list(samples):
    for rule, windows in sent.items():
        # A muted alert isn't sent, so stale results don't hold it either.
        held = [muted for window, muted in rows[rule] if window < stale_from][-1:] == [False]
        ages = [(min(at, stale_from) if held else at) - window for window in windows]
        due = any(SLACK < age < 58 for age in ages) and at < stale_until and not outages[0][0] < at < outages[0][1]
        allowed = any(0 < age < 78 for age in ages)
        if due and rule not in fired or rule in fired and not allowed:
            wrong.setdefault((rule, "missed" if due else "false"), [round(at - stale_from)] * 2)[1] = round(at - stale_from)
given = c.windows("noc-1", "customer_alerts", start, start + EDITING + 44)
for rule in rows:
    got = [(window, row["braid_muted"]) for window, event in sorted(given.items()) for row in event["rows"] if row["name"] == str(rule)]
    if got != rows[rule]:
        wrong[rule, "rows"] = sorted({window - round(stale_from) for window, _ in set(got) ^ set(rows[rule])})
alerts = sum(map(bool, sent.values()))
need(0 < alerts < RULES, "the draw tells nothing")
verdict(int(bool(wrong) or not resolved), f"{alerts} of {RULES} rules were to alert; in {len(samples)} samples these were wrong, in seconds since results went stale: {wrong}; all resolved: {bool(resolved)}")
