"""Helpers for comparing `braid run` over `braid export` with what the consoles got."""
from rig import *


def export(c, stream, file, first, last):
    done = c.command("export", stream, file, "--from", str(first), "--to", str(last))
    need(done.returncode == 0, "the export failed")


def run(c, script, query, *words):
    """The events of `braid run`, by window."""
    open("run.sql", "w").write(script)
    done = c.braid("run", "run.sql", "--query", query, *map(str, words))
    need(done.returncode == 0, "braid run failed: " + done.stderr[-400:])
    return {event["window"]: event for event in map(json.loads, done.stdout.splitlines())}


def unmarked_differences(given, computed):
    """The windows that both have, that neither calls partial, and whose rows differ."""
    both = [w for w in sorted(given.keys() & computed.keys()) if not given[w].get("partial") and not computed[w].get("partial")]
    wrong = [w for w in both if given[w]["rows"] != computed[w]["rows"]]
    say(f"{len(wrong)} of {len(both)} windows that are not partial differ")
    return wrong and (f"{len(wrong)} of {len(both)} windows differ and none says partial: in window {wrong[0]} "
                      f"the consoles got {given[wrong[0]]['rows']}, and braid run gives {computed[wrong[0]]['rows']}")


def one_off(c, rows, stream="s"):
    status, reply = c.send(c.nodes, {"source": "router", "rows": rows}, stream=stream)
    need(status == 200 and reply["saved"] == len(rows), f"the rows got {status} {reply}")
