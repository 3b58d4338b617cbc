#!/usr/bin/env python3
"""The nodes' certificate is renewed under another authority, and the sink later connects again with its old --ca. It can deliver nothing,
so within a minute it must say why, or exit. --control renews under the same authority."""
from rig import *
from rig.tls import SecureCluster

database = Postgres()
c = SecureCluster({"ams": 3}, TOTALS).form()
sink = tool("sink.log", "sink", "q", "--nodes", c.urls(), "--ca", "ca.crt", "--database", database.url)
need(eventually(lambda: database.windows("q")), "nothing was delivered")
c.renew(authority="ca" if CONTROL else "next")
c.stop()
c.form()
goal = this_window()
c.windows("ams-1", "q", goal, goal)
if eventually(lambda: goal in database.windows("q"), 60):
    fine("the sink goes on")
said = text_of("sink.log")
if sink.poll() is not None or any(word in said.lower() for word in ("certificat", "tls", "handshake")):
    fine("the sink says why it can't go on")
bug(f"the sink runs, has delivered nothing for {this_window() - database.windows('q')[-1]} s, and its whole log is {said!r}")
