#!/usr/bin/env python3
"""A report on a span that is over is asked while the span's last windows are overdue. It must be refused, or be whole.

Its end comes from another query's results, from a pattern on the time's text, or passes through unnest.
--control writes the end as a fixed time beside the query's name."""
from rig import *

c = Cluster({"ams": {"nodes": 3, "streams": ["m"]}, "fra": {"nodes": 3, "streams": ["e"], "consoles": False}},
            "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);\nCREATE STREAM e (ts TIMESTAMP NOT NULL, incident BIGINT);\n"
            "CREATE QUERY sums WITH (retention = '1 d') AS SELECT COUNT(*) AS sent FROM m;\n"
            "CREATE QUERY incidents WITH (retention = '1 d') AS SELECT incident FROM e GROUP BY incident;\n").form()
incident = 0
probe = Probe(c, c.at["ams"], "probe", lambda: [{"v": 1}] * 5, "m")
Probe(c, c.at["fra"], "notes", lambda: [{"incident": incident}], "e")
console = Console(c, "ams-1", "sums")
need(console.flows(), "no windows")
c.must("select", "SELECT count(*) FROM sums")
first, incident = this_window(), 7
time.sleep(5)
probe.held = True  # The probes of ams are cut off, so it holds its windows. fra goes on.
time.sleep(8)
end, incident = this_window(), 0
time.sleep(6)
need(console.last() < end - 5, "the query is not stale")

text = lambda window: time.strftime("%F %T", time.gmtime(window))
a, b = (f"timestamptz '{text(t)}+00'" for t in (first, end))
REPORTS = {"direct": f"SELECT sum(sent) AS n FROM sums WHERE window_time >= {a} AND window_time < {b}"} if CONTROL else {
    "an incident's span": "SELECT sum(sent) AS n FROM sums, (SELECT min(window_time) AS since, max(window_time) AS till FROM incidents WHERE incident = 7) i"
                          " WHERE window_time BETWEEN since AND till",
    "a join with the incident": "SELECT sum(sent) AS n FROM sums JOIN incidents USING (window_time) WHERE incident = 7",
    "ten seconds from its start": "SELECT sum(sent) AS n FROM sums WHERE window_time < (SELECT min(window_time) + interval '10 s' FROM incidents WHERE incident = 7)",
    "FILTER with LIKE": f"SELECT count(*) FILTER (WHERE to_char(window_time, 'YYYY-MM-DD HH24:MI:SS') LIKE '{text(end - 1)}%') AS n FROM sums",
    "LIKE under OR": f"SELECT count(*) AS n FROM sums WHERE window_time::text LIKE '{text(end - 1)}%' OR sent < 0",
    "unnest": f"SELECT sum(sent) AS n FROM sums, unnest(ARRAY[window_time]) t WHERE t >= {a} AND t < {b}"}


def ask(sql):
    status, answer = c.call("ams-1", "/v1/select", sql, 60)
    return answer["rows"][0]["n"] if status == 200 else say("refused:", status, str(answer)[:140])


during = {}
for thread in [spawn(lambda name, sql: during.update({name: ask(sql)}), *each) for each in REPORTS.items()]:
    thread.join()
probe.held = False
need(console.flows(90), "the windows did not come after the outage")
after = {name: eventually(lambda: ask(sql), 30) for name, sql in REPORTS.items()}
say("during the outage:", during, "afterwards:", after)
need(all(after.values()), "no answer after the outage")
conclude("; ".join(f"{name} gave {during[name]} for a span that was over, whose sum is {after[name]}" for name in REPORTS if during[name] not in (None, after[name])))
