#!/usr/bin/env python3
"""Under 0.5, rows and results expire, and the retention is then raised. Questions that 0.5 answers must be answered after the upgrade too,
if need be with the bound that their refusal names.
RELEASE_0_5 names a built checkout of 0.5. --control raises the retention after the upgrade."""
import re
from rig.asking import *

QUESTIONS = ["SELECT count(*) AS n FROM s", "SELECT count(n) AS n FROM q"]
c = Cluster({"a": 3}, TOTALS, retention="60s")
c.home = need(os.environ.get("RELEASE_0_5"), "RELEASE_0_5 must name a built checkout of 0.5")
c.form()
keep_a_month = lambda: c.must("retention", {"retention_s": 30 * 86400}, "PUT")
Probe(c, c.nodes, "p", lambda: [{"v": 1}], "s")
c.await_expiry("a", "s", this_window() + 90)
if not CONTROL:
    keep_a_month()
say([answer(c, "a-1", question) for question in QUESTIONS])
c.kill(*c.nodes)
c.home = HOME
c.form()
keep_a_month()
answers = [ask(c, "a-1", question, 20) for question in QUESTIONS]
say(answers)
for index, (status, words) in enumerate(answers):
    if status != 200 and not CONTROL and (bound := re.search(r"add: (\w+ >= '[^']+')", str(words))):
        answers[index] = ask(c, "a-1", f"{QUESTIONS[index]} WHERE {bound[1]}", 20)
say(answers, c.problems())
conclude([words for status, words in answers if status != 200])
