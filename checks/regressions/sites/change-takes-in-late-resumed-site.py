#!/usr/bin/env python3
"""A suspended site is resumed before it seals again, and then the query is replaced. --suspend: another site is suspended instead.
--control: no change follows the resume."""
from resumed import *


def scenario(c):
    begin(c, "fra")
    order(c, "sites/fra/resume"); time.sleep(8)
    need(not c.behind() and newest(c)["left_out_sites"] == ["fra"], "the resume itself held the query up")
    if "--suspend" in sys.argv: order(c, "sites/lon/suspend")
    elif not CONTROL: order(c, "queries", text(1))
    time.sleep(25); newest(c)
    verdict(1, "the query has stopped to wait for fra, which has never sealed on time") if c.behind(10) else verdict(0, "the query goes on without fra")


cluster().run(scenario)
