#!/usr/bin/env python3
"""answers.py [SEED [ANSWERS [MINUTES]]]: drawn questions go to every console node, while nodes crash, pause, are cut off, lose their disks and
have wrong clocks, and an operator changes sites, trios, columns and queries. Each answer must equal the receipts, or be a refusal. Refusals must
end after each step, and not begin again before the next. It goes on until every fault and change has been drawn. It needs libfaketime."""
import math
from rig.asking import *
from rig.owed import *
from rig.upkeep import Operator

own_network()
SEED, ANSWERS, MINUTES = ([int(word) for word in sys.argv[1:]] + [1, 5000, 120][len(sys.argv) - 1:])[:3]
KEEP_S, CALM_S, ASKERS, MOST_COLUMNS = 120, 6, 5, 12
REPORT = text_of(HOME + "/examples/monthly-report.sql")
REMADE = {"kept_sums": "WITH (retention = '1 d')", "brief_sums": ""}
draw = random.Random(SEED)
c = Cluster({"ams": 3, "nyc": 3}, LANTERNET[:LANTERNET.index("CREATE QUERY")] + text_of(HOME + "/examples/service-levels.sql")
            + "CREATE STREAM brief (ts TIMESTAMP NOT NULL, rtt_us BIGINT);", ["measurements", "brief"], PLACES, retention=f"{KEEP_S}s")
FOUNDERS = list(c.nodes)
for node in FOUNDERS:
    c.clock(node, 0)
c.form()
operator, record, tally, steps = Operator(c), Record(), collections.Counter(), collections.Counter()
probes, columns, under_way = {}, {stream: ["rtt_us"] for stream in c.streams}, set()
hushed, calm = threading.Event(), threading.Event()
# For each query, the factors and first windows of the texts that some node may take for the present one.
texts, factors = {name: [] for name in REMADE}, iter(range(1, 10**6))
remaking = threading.Lock()
site_of = lambda node: node.rsplit("-", 1)[0]


# The load

def ping():
    """It has the values of columns that are yet to be added."""
    return {"target": "10.0.0.1", "rtt_us": random.randrange(1, 90_000) if random.random() < 0.95 else None,
            **{f"c{k}": random.randrange(1000) for k in range(1, MOST_COLUMNS)}}


def start_probes(site):
    """The slowest one's rows are mostly late."""
    rows = lambda period: lambda: [] if hushed.is_set() else [ping() for _ in range(math.ceil(period / 2))]
    probes[site] = [RecordedProbe(record, c, c.names(site), f"{site}-{stream}-{k}", rows(period), stream, period, site)
                    for stream in c.streams for k, period in enumerate([0.4, 0.4, 0.4, 4])]


# The questions. Each gives its SQL, and a function from an answer to what is wrong with it.

def drawn_span(draw, column):
    first, seconds = this_window() - draw.choice([3, 20, 100, 400]), draw.choice([2, 15, 80])
    return draw.choice([
        ("true", lambda asked, row: MUST),
        (f"{column} >= to_timestamp({first})", lambda asked, row: MUST * (row.window >= first)),
        (f"{column} >= to_timestamp({first}) AND {column} < to_timestamp({first + seconds})", lambda asked, row: MUST * (first <= row.window < first + seconds)),
        (f"{column} > now() - INTERVAL '{seconds} seconds'", lambda asked, row: asked.within(row, seconds))])


def by_site_and_time(answer, rows, has, value):
    found = {(line["site"], line["t"]): [int(line["n"]), int(line["total"] or 0)] for line in answer}
    return differences(found, rows, has, lambda row: (row.site, row.window // 5), lambda row: (1, value(row) or 0))


def raw_question(draw, stream):
    column, late, site = draw.choice(columns[stream]), draw.choice([None, None, True, False]), draw.choice([None, None, *sorted(probes)[:2]])
    span, in_span = drawn_span(draw, "ts")

    def judge(asked, answer):
        has = lambda row: site in (None, row.site) and in_span(asked, row) and min(
            in_span(asked, row), asked.raw(row), MUST if late is None else asked.late(row, late), asked.unexpired(row, KEEP_S) if stream == "brief" else MUST)
        return by_site_and_time(answer, record.rows[stream], has, lambda row: row.fields[column])

    where = span + f" AND late = {late}" * (late is not None) + f" AND site = '{site}'" * bool(site)
    return f"SELECT site, epoch_ms(ts) / 5000 AS t, count(*) AS n, sum({column}) AS total FROM {stream} WHERE {where} GROUP BY ALL", judge


def results_question(draw, query):
    span, in_span = drawn_span(draw, "window_time")
    known = texts[query]

    def against(asked, answer, factor, first):
        has = lambda row: row.window >= first and in_span(asked, row) and min(
            in_span(asked, row), asked.result(row), MUST if REMADE[query] else asked.unexpired(row, KEEP_S))
        return by_site_and_time(answer, record.rows["measurements"], has, lambda row: factor * (row.fields["rtt_us"] or 0))

    def judge(asked, answer):
        with remaking:
            possible = {*known, *texts[query]}
        return min((against(asked, answer, *text) for text in possible), key=len)

    return f"SELECT site, epoch_ms(window_time) / 5000 AS t, sum(n) AS n, sum(total) AS total FROM {query} WHERE {span} GROUP BY ALL", judge


def month_and_region(row):
    return time.strftime("%Y-%m", time.gmtime(row.window)), c.site(row.site)["region"]


def report_line(rows):
    times = [row.fields["rtt_us"] for row in rows if row.fields["rtt_us"]]
    sent, lost = (collections.Counter(row.window // 60 for row in rows if every or not row.fields["rtt_us"]) for every in (True, False))
    return {"loss_pct": (100 - 100 * len(times) / len(rows), 0.001), "mean_rtt_ms": (sum(times) / max(len(times), 1) / 1000, 0.1),
            "minutes_measured": (len(sent), 0), "available_pct": (100 * sum(20 * lost[minute] < sent[minute] for minute in sent) / len(sent), 0.001)}


def report_question(draw, _):
    def judge(asked, answer):
        lines, rows = {(line["month"], line["region"]): line for line in answer}, list(record.rows["measurements"])
        wrong = differences({group: [int(line["pings"])] for group, line in lines.items()}, rows, asked.reported, month_and_region, lambda row: (1,))
        for group in set(lines) - set(wrong) if hushed.is_set() else []:
            its = [row for row in rows if asked.reported(row) and month_and_region(row) == group]
            if all(asked.reported(row) == MUST for row in its):
                tally["lines of the report with every figure checked"] += 1
                wrong.update({(group, name): (right, lines[group][name]) for name, (right, rounding) in report_line(its).items()
                              if abs((lines[group][name] or 0) - right) > rounding})
        return wrong

    return REPORT, judge


QUESTIONS = {"measurements": raw_question, "brief": raw_question, "kept_sums": results_question, "brief_sums": results_question, "report": report_question}


def ask_and_judge(draw, node, kind):
    sql, judge = QUESTIONS[kind](draw, kind)
    began, began_in_calm = time.time(), calm.is_set()
    under_way.add(began)
    status, reply = c.call(node, "/v1/select", sql, 150)
    under_way.discard(began)
    if status != 200:
        consoles_went = status == 404 and "has no consoles" in str(reply) and node not in operator.console_nodes()
        if began_in_calm or status not in (0, 429, 503) and not (status == 400 and kind in REMADE or consoles_went):
            bug(f"a refusal has no cause: {node} answers {sql[:200]} with {status} {reply}; {c.problems(FOUNDERS)}")
        tally["refusals"] += 1
        if status:
            say(node, "refuses", kind + ":", status, str(reply)[:400])
        return False
    if wrong := judge(Asked(record, began, time.time(), reply.get("left_out_sites", [])), reply["rows"]):
        bug(f"asked at {began:.2f}, {node} answers {sql[:200]} wrongly in {len(wrong)} groups. The least, found and most: {sorted(wrong.items(), key=str)[:8]}")
    tally[kind] += 1
    return True


def keep_asking(draw):
    while True:
        if not ask_and_judge(draw, draw.choice(operator.console_nodes()), draw.choice(list(QUESTIONS))):
            time.sleep(0.3)


# The faults. Each lasts for its `yield`.

def crash(node):
    c.kill(node)
    yield
    c.start(node)


def lose_disk(node):
    operator.await_("ok-to-stop " + node, lambda: operator.api("ok-to-stop?nodes=" + node)[1].get("ok"))
    c.kill(node)
    yield
    c.wipe(node)
    c.start(node)


def pause(node):
    c.pause(node)
    yield
    c.resume(node)


def cut_node(node):
    c.cut([node])
    yield
    c.heal()


def cut_site(node):
    c.cut(c.names(site_of(node)))
    yield
    c.heal()


def slow_clock(node, sign=-1):
    c.clock(node, sign * draw.choice([4, 40, 200_000]))
    yield
    c.clock(node, 0)


def fast_clock(node):
    return slow_clock(node, +1)


# The changes

def may_be_left_out(site, since):
    record.suspensions[site].append(span := [since, math.inf])
    return span


def resume(site, span):
    operator.insist("site", "resume", site)
    for query in ["service_levels", *REMADE]:
        def counts():
            window = this_window() + 1
            event = c.windows_in_time("ams-1", query, window, window, 10).get(window)
            return event and site not in event.get("left_out_sites", [])
        operator.await_(f"{query} counting {site} again", counts)
    span[1] = this_window()


def suspend_site():
    span = may_be_left_out(site := draw.choice(operator.sites()), step_began)
    operator.insist("site", "suspend", site)
    time.sleep(15)
    resume(site, span)


def add_site():
    start_probes(operator.add_site(region="asia", consoles=draw.random() < 0.5))


def retire_site():
    may_be_left_out(site := operator.sites()[-1], step_began)
    for probe in probes[site]:
        probe.stopping = True
    for probe in probes.pop(site):
        probe.stop()
    operator.switch_off(site)
    time.sleep(5)
    record.removals[site][0] = time.time()
    operator.insist("site", "remove", site, "--force")


def lose_site():
    """All its disks go. Its gap then rightly fails questions, until it is retired."""
    site = operator.sites()[-1]
    nodes, span = c.names(site), may_be_left_out(site, step_began)
    operator.await_("switching the consoles off", lambda: operator.set_consoles(site, False))
    c.kill(*nodes)
    time.sleep(1)
    c.wipe(*nodes)
    c.start(*nodes)
    operator.await_("noticing the loss", lambda: "ingest-history-lost" in str(c.problems(FOUNDERS)))
    operator.insist("site", "suspend", site)
    operator.insist("nodes", "accept-loss", nodes[0], "--force")
    resume(site, span)
    retire_site()


def add_trio():
    nodes = operator.add_nodes("ams", 3)
    operator.await_("adding a trio", lambda: operator.change_site("ams", ingest=[FOUNDERS[:3], nodes]))


def retire_trio():
    operator.await_("retiring a trio", lambda: operator.change_site("ams", ingest=[FOUNDERS[:3]]))
    for node in c.names("ams")[3:]:
        operator.await_("removing " + node, lambda: node not in operator.seated() and operator.remove_node("ams", node))


def apply(script, parameters=""):
    return operator.await_(script, lambda: (reply := operator.api("sql" + parameters, script))[0] == 200 and reply[1])


def add_column():
    for stream, known in columns.items():
        if len(known) < MOST_COLUMNS:
            apply(f"ALTER STREAM {stream} ADD COLUMN c{len(known)} BIGINT;")
            known.append(f"c{len(known)}")


def remake_queries():
    for name, options in REMADE.items():
        factor = next(factors)
        with remaking:
            operator.await_("dropping " + name, lambda: operator.api("queries/" + name, method="DELETE")[0] in (200, 404))
            made = apply(f"CREATE QUERY {name} {options} AS SELECT site, COUNT(*) AS n, {factor} * SUM(rtt_us) AS total FROM pings GROUP BY site;",
                         draw.choice(["", "?from=-30"]) if texts[name] else "")
            texts[name].append((factor, made["queries"][0]["first_window"]))


def drawn_round():
    """Every fault and change, in pairs. Nodes are switched off only while no other has failed."""
    faults = [crash, lose_disk, pause, cut_node, cut_site, slow_clock, fast_clock] * 2
    changes = [add_site, add_trio, *[suspend_site, add_column, remake_queries] * 2]
    changes += [None] * (len(faults) - len(changes))
    for each in (faults, changes):
        draw.shuffle(each)
    ends = draw.sample([retire_site, lose_site], 2)
    return [*zip(faults, changes), (None, ends[0]), (draw.choice(faults), add_site), (draw.choice(faults), retire_trio), (None, ends[1])]


def take_step(fault, change):
    names, node = [each.__name__ for each in (fault, change) if each], draw.choice(FOUNDERS)
    say("STEP", *names, node * bool(fault))
    if fault:
        next(lasting := fault(node))
        (ending := threading.Timer(draw.choice([4, 10, 25]), next, [lasting, None])).start()
    if change:
        change()
    if fault:
        ending.join()
    steps.update(names)


def check_that_refusals_end():
    """The probes send no rows for a part of it, so that the report has just one right answer."""
    hushed.set()
    operator.await_("every receipt", record.is_settled)
    time.sleep(2)

    def answers_all(node):
        operator.await_(f"the end of refusals at {node}", lambda: all(ask_and_judge(random, node, kind) for kind in QUESTIONS), 180)

    for thread in [spawn(answers_all, node) for node in operator.console_nodes()]:
        thread.join()
    hushed.clear()
    for name in REMADE:
        texts[name] = texts[name][-1:]
    for site in operator.retired:
        record.removals[site][1] = min(record.removals[site][1], time.time())
    calm.set()
    time.sleep(CALM_S)
    calm.clear()
    ended = time.time()
    operator.await_("the last answers of the calm", lambda: min(under_way.copy(), default=ended) >= ended)


threading.excepthook = lambda failure: sys.excepthook(None, failure.exc_value, None)
for site in operator.sites():
    start_probes(site)
remake_queries()
for k in range(ASKERS):
    spawn(keep_asking, random.Random(f"{SEED}/{k}"))
answers, end = lambda: sum(tally[kind] for kind in QUESTIONS), time.time() + 60 * MINUTES
check_that_refusals_end()
while answers() < ANSWERS:
    for fault, change in drawn_round():
        need(time.time() < end, f"time ran out after {answers()} right answers")
        step_began = this_window() - CALM_S
        take_step(fault, change)
        check_that_refusals_end()
        say(answers(), "answers:", dict(tally))
fine(f"{answers()} answers equal the receipts: {dict(tally)}, through {dict(sorted(steps.items()))}")
