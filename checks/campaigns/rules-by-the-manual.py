#!/usr/bin/env python3
"""Draws rules of all five kinds for two customers, with edits, mutes and deletions, and pings from two regions and routes from five peers. Nodes are killed,
and results go stale. Every row of customer_alerts, and what a real Alertmanager fires, must fit a model of the words of docs/recipes.md, docs/monitoring.md and
the list of kinds in examples/customers.sql. A rule counts only while those words decide it. It takes seven minutes; SEED draws another run."""
import ipaddress, math
from rig.customers import *

draw = random.Random(int(os.environ.get("SEED", 1)))
CALM, DRAWN, STALE, RULES = 45, 150, 90, 50
net = ipaddress.ip_network
within = lambda inner, outer: inner.version == outer.version and inner.subnet_of(outer)
LEAVES = [net(f"10.{a}.{b}.0/24") for a in range(2) for b in range(4)] + [net(f"2001:db8:{n}::/48") for n in range(2)]
PREFIXES = LEAVES + [net(text) for text in ("10.0.0.0/16", "10.0.0.0/23", "10.1.0.0/22", "10.1.2.0/23", "2001:db8::/32")]
HOLDINGS = {"a": [net("10.0.0.0/15")], "b": [net("10.1.0.0/16"), net("2001:db8::/32")]}
SITES = ["ams", "nyc"]
Rule = collections.namedtuple("Rule", "kind prefix limit places seconds muted_until")

url, firing = alertmanager()
c = Cluster({"ams": 3, "nyc": {"nodes": 3, "consoles": False}}, RECIPE, places=PLACES, heap="640m", jit=True,
            alertmanager={"urls": [url], "queries": ["customer_alerts"]}).form()
c.command("query", "priority", "customer_alerts", "protected")
c.must("sql", "INSERT INTO holdings VALUES " + ", ".join(f"('{customer}', '{prefix}')" for customer, held in HOLDINGS.items() for prefix in held))
texts = {(customer, str(n)): [] for customer in HOLDINGS for n in range(RULES)}
pings, changes, samples = collections.defaultdict(list), collections.defaultdict(list), []


def granted_at(site, path, body):
    status, reply = c.api(path, body, at=site + "-1")
    need(status == 200, f"{path} got {status} {reply}")
    return reply


def drawn_rule():
    kind = draw.choice(["loss", "latency", "slower", "withdrawn", "origin"])
    limit = draw.choice({"loss": [0, 25, 50], "latency": [30, 80, 140], "slower": [40, 250], "withdrawn": [None], "origin": [1, 1, 2]}[kind])
    places = draw.choice([None, 1, 2] + [3, 4] * (kind in ("withdrawn", "origin")))
    return Rule(kind, draw.choice(PREFIXES), limit, places, draw.choice([None, 2, 4, 10]), None)


def write(rules):
    sql = lambda value: "NULL" if value is None else str(value)
    until = lambda rule: time.strftime("TIMESTAMP '%F %T.500'", time.gmtime(rule.muted_until - 1)) if rule.muted_until else "NULL"
    rows = [f"('{customer}', '{name}', '{r.kind}', '{r.prefix}', {sql(None if r.kind == 'origin' else r.limit)}, {sql(r.limit if r.kind == 'origin' else None)}, "
            f"{sql(r.places)}, {sql(r.seconds)}, {until(r)})" for (customer, name), r in rules.items() if r]
    text = "INSERT INTO rules VALUES " + ", ".join(rows) if rows else "DELETE FROM rules WHERE customer = '%s' AND name = '%s'" % next(iter(rules))
    first = granted_at("ams", "sql", text)["from_window"]
    for key, rule in rules.items():
        texts.get(key, []).append((first, rule))


def edit():
    key = draw.choice(list(texts))
    old, new = texts[key][-1][1], drawn_rule()
    write({key: draw.choice([None, new, old._replace(seconds=new.seconds), old._replace(places=draw.choice([1, 2])), old._replace(muted_until=None),
                             old._replace(muted_until=this_window() + draw.choice([10, 40, 3600]))]) if old else new})


def send(site):
    luck, trouble = random.Random(f"{os.environ.get('SEED')} {site}"), {}
    for window in range(start, end):
        time.sleep(max(0, window - 8 - time.time()))
        made = []
        for leaf in LEAVES:
            if window > start + CALM and luck.random() < (0.3 if trouble.get(leaf) else 0.03):
                trouble[leaf] = None if trouble.get(leaf) else luck.choice(["loss", "slow"])
            made += [(leaf, {"loss": luck.choice([None, 20_000]), "slow": 140_000}.get(trouble.get(leaf), 20_000)) for _ in range(4)]
        rows = [dict(ts=1000 * window + n, target=str(leaf[1]), rtt_us=rtt) for n, (leaf, rtt) in enumerate(made)]
        need(not granted_at(site, "streams/measurements/batches", {"source": site, "rows": rows})["late_windows"], "pings were late")
        pings[window, site] = made
        if window > start + CALM and luck.random() < 0.6:
            prefix, peer, origin = luck.choice(PREFIXES), site + str(luck.randrange(2 + (site == "ams"))), luck.choice([None, None, 1, 1, 1, 1, 2, 3])
            row = dict(ts=1000 * window, prefix=str(prefix), peer=peer, kind="announce" if origin else "withdraw", origin_as=origin, as_path=None)
            need(not granted_at(site, "streams/route_changes/batches", {"source": site, "rows": [row]})["late_windows"], "a route was late")
            changes[window].append(((prefix, peer), origin))


def sightings(rule, window, routes):
    """What each place that sees trouble sees, or None if the words leave it open."""
    if rule.kind == "withdrawn":
        return [None for (prefix, _), origin in routes.items() if prefix == rule.prefix and not origin]
    if rule.kind == "origin":
        return [None] * len({peer for (prefix, peer), origin in routes.items() if within(prefix, rule.prefix) and origin not in (None, rule.limit)})
    found = []
    for site in SITES:
        times = lambda second: [rtt for leaf, rtt in pings[second, site] if leaf in leaves[rule.prefix]]
        mean = lambda all: sum(filter(None, all)) / max(1, len(list(filter(None, all))))
        present = times(window)
        if not present:
            continue
        if rule.kind == "slower":
            # Any choice of readings gives a usual time between the calm one and that with a slow reading every 15 s.
            slow = {second // 15 for second in range(start, window) if 140_000 in times(second)}
            most = 20_000 + 120_000 * len(slow) / max(1, (window - 10 - start) // 15)
            if (mean(present) > 20_000 * (1 + rule.limit / 100)) != (mean(present) > most * (1 + rule.limit / 100)):
                return None
            found += [None] * (mean(present) > most * (1 + rule.limit / 100))
        else:
            seen = 100 * present.count(None) / len(present) if rule.kind == "loss" else mean(present) / 1000
            found += [math.ceil(seen)] * (seen > rule.limit)
    return found


def model(key):
    """The rule's rows by window and labels, and the first window that the words leave open."""
    rows, routes, alerts, bad_by_terms = {}, {}, {}, {}
    for window in range(start, last + 1):
        routes.update(changes[window - 1])
        rule = ([None] + [text for first, text in texts[key] if first <= window])[-1]
        terms = rule and (rule.kind, rule.prefix, rule.limit, rule.places or 1)
        bad = bad_by_terms.setdefault(terms, [])
        muted = bool(rule and window < (rule.muted_until or 0))
        if rule and any(within(rule.prefix, held) for held in HOLDINGS[key[0]]):
            labels, found = (*key, rule.kind, str(rule.prefix)), sightings(rule, window, routes)
            if found is None:
                return rows, window
            if len(found) >= (rule.places or 1):
                bad.append((window, max(filter(None, found), default=None)))
            if sum(second > window - 10 for second, _ in bad) >= (rule.seconds or 1):
                alerts.setdefault(labels, {"first": window}).update(met=window, terms=terms)
            if bad and labels in alerts:
                alerts[labels]["seen"] = bad[-1][1]
        for labels, alert in list(alerts.items()):
            if alert["terms"] == terms:
                alert["muted"] = muted
            rows[window, labels] = dict(seen=alert["seen"], last_met=1000 * alert["met"], opened=window == alert["first"], closed=window == alert["met"] + 30,
                                        braid_muted=muted or alert["muted"])
            if window == alert["met"] + 30:
                del alerts[labels]
    return rows, last + 1


leaves = {prefix: {leaf for leaf in LEAVES if within(leaf, prefix)} for prefix in PREFIXES}
labels_of = lambda row: tuple(row[name] for name in ("customer", "name", "kind", "prefix"))
# Every prefix has a rule all along, so that none waits for its first reading.
write({("nobody", str(prefix)): Rule("loss", prefix, 100, 1, 1, None) for prefix in PREFIXES} | {key: drawn_rule() for key in texts})
start = this_window() + 9
end = start + CALM + DRAWN
for site in SITES:
    spawn(send, site)
in_background(lambda: samples.append((time.time(), {labels_of(alert["labels"]) for alert in firing()})), 1)
consoles = [c.watch(node, "customer_alerts") for node in c.at["ams"]]
time.sleep(CALM)
victims = ["ams-2", "nyc-3", "ams-3"]
while this_window() < end - 3:
    edit()
    time.sleep(0.3)
    if victims and this_window() > end - 40 * len(victims):
        c.kill(victims[0])
        c.start(victims.pop(0))
time.sleep(6)
stale_from = this_window()
c.kill(*c.at["nyc"])
time.sleep(STALE)
stale_until = this_window()
c.start(*c.at["nyc"])
need(c.watch("ams-1", "customer_alerts").flows(120), "results did not return")
returned = this_window()
time.sleep(85)
last = this_window()

events = c.windows("ams-1", "customer_alerts", start, last)
got = {(window, labels_of(row)): row for window, event in events.items() for row in event["rows"]}
wrong, compared = collections.defaultdict(dict), collections.Counter()
for key in texts:
    rows, open_from = model(key)
    for window, labels in sorted({*rows, *(each for each in got if each[1][:2] == key and each[0] < open_from)}):
        want, have = rows.get((window, labels)), got.get((window, labels))
        compared[labels[2]] += 1
        faults = ["row missing"] if not have else ["row invented"] if not want else [name for name, value in want.items() if value not in (None, have[name])]
        for fault in faults:
            wrong[fault].setdefault(labels, (window, want, have, [text for text in texts[key] if text[0] <= window][-3:]))
    for labels in {labels for _, labels in rows} if open_from > last else []:
        sent = [window for (window, each), row in rows.items() if each == labels and not row["braid_muted"]]
        for at, fired in [sample for sample in samples if sample[0] < last]:
            if at < stale_from or at > returned + 20:
                due = any(15 < at - window < 58 and not stale_from - 3 < window < returned for window in sent)
            else:
                due = at < stale_until and {stale_from - 15, stale_from - 3, stale_from} <= set(sent)
            allowed = any(0 < at - window < 78 or (stale_from - 65 < window < at < returned + 65) for window in sent)
            compared["samples"] += 1
            if labels not in fired if due else labels in fired and not allowed:
                wrong["missed at Alertmanager" if due else "false at Alertmanager"].setdefault(labels, (round(at), stale_from, returned, sent[:1], sent[-1:]))
for fault, cases in wrong.items():
    for case in list(cases.items())[:4]:
        say(fault, *case)
for console in consoles:
    late = [event["window"] for event in console.windows if event["got"] > 1000 * event["window"] + 3500 and event["window"] < stale_from]
    say(f"before results were made stale, these windows were over 2.5 s late at {console.node}: {late}")
verdict(int(bool(wrong)), f"compared {dict(compared)}; alerts that differ from the manual: { {fault: len(cases) for fault, cases in wrong.items()} }")
