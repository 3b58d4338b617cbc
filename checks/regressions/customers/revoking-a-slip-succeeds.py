#!/usr/bin/env python3
"""`braid revoke` is given a token's id with the bracket that follows it in the log, two names at once, and a tenant whose token has a --name.
Each must be refused, or end the token. --control gives the id and the names exactly."""
import re
from rig.customers import *

c = Cluster({"ams": 3}, TOTALS).form()
wrong = []
for name, tenant, slip, exact in [("alice", "c1", "{id})", "{id}"), ("bob", "c2", "bob,carol", "bob"), ("dora", "Aurora Net", "Aurora Net", "dora")]:
    made = c.braid("token", "--role", "read", "--tenant", tenant, "--name", name)
    admitted = lambda: ask(c, made.stdout.strip(), "queries")[0] == 200
    need(admitted(), "the token never worked")
    word = (exact if CONTROL else slip).format(id=re.search(r"[0-9a-f]{16}", made.stderr)[0])
    if c.command("revoke", word).returncode == 0 and not eventually(lambda: not admitted(), 4):
        wrong.append(word)
conclude(wrong and f"revoking {wrong} succeeded, and each token still works")
