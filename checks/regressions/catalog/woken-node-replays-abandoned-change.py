#!/usr/bin/env python3
"""Two commands time out at a frozen node, and are typed again at another. Later the operator revokes the token anew and makes a new query of that name.
When the node wakes, it carries the old commands out, which undoes both. --control doesn't send them to the frozen node."""
import os, sys, time
from rig import *

SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);
CREATE QUERY counts AS SELECT k, COUNT(*) AS n, SUM(v) AS s FROM m GROUP BY k;"""


def test(c):
    def braid(*words, text=None):
        done = c.braid(*words, text=text)
        say("braid", *words, "->", done.returncode, (done.stdout + done.stderr).strip()[:130])
        answers[words] = done.stdout + done.stderr
        return done.returncode

    answers = {}
    c.form()
    need(eventually(c.placer), "no placer")
    leaked = {"Authorization": "Bearer " + c.braid("token", "--role", "read", "--name", "probes").stdout.strip()}
    need(braid("revoke", "probes") == 0, "not revoked")
    time.sleep(5)
    c.pause("ams-1")
    say("ams-1 is frozen")
    commands = (["revoke", "probes", "--undo"], ["query", "drop", "counts"])
    if not CONTROL:
        # Without --at, a command would pass over the frozen node, and leave nothing there.
        aimed = [(*words, "--at", "ams-1") for words in commands]
        for thread in [spawn(braid, *words) for words in aimed]:
            thread.join()
        need(all("the outcome is open" in answers[words] for words in aimed), "a change was not left at the frozen node")
    for words in commands:
        need(braid(*words, "--at", "ams-2") == 0, "a command failed at a sound node")
    time.sleep(5)
    need(braid("revoke", "probes", "--at", "ams-2") == 0, "not revoked")
    sql = "CREATE QUERY counts AS SELECT COUNT(*) AS n FROM m;"
    need(eventually(lambda: braid("query", "create", "-", "--at", "ams-2", text=sql) == 0, 60, 3), "not created")
    look = lambda: (c.call("ams-2", "/v1/queries", headers=leaked)[0], [q["name"] for q in c.call("ams-2", "/v1/queries")[1]["queries"]])
    time.sleep(10)
    say("the revoked token gets, and the queries are:", look())
    need(look() == (401, ["counts"]), "the changes did not take effect")
    c.resume("ams-1")
    say("ams-1 wakes; no command is running")
    time.sleep(20)
    need(c.ready("ams-1"), "ams-1 did not come back")
    say("the revoked token gets, and the queries are:", look())
    if look() != (401, ["counts"]):
        return "acknowledged changes were undone by commands that had ended long before them"


conclude(test(Cluster({"ams": dict(nodes=3, region="europe", streams=["m"])}, SQL, patience=5)))
