#!/usr/bin/env python3
"""The query's own table of a --typed sink is restored from a dump that is a few seconds old. --control restores the whole database."""
from rig import *

database = Postgres()
c = Cluster({"ams": 3}, TOTALS).form()
Probe(c, c.nodes, "probe", lambda: [{"v": 1}], "s")
sink = tool("sink.log", "sink", "q", "--typed", "--nodes", c.urls(), "--database", database.url)


def run(program, *words):
    subprocess.run([f"{database.bin}/{program}", "-h", "127.0.0.1", "-p", str(database.port), "-U", "braid", "-d", "postgres", *words], check=True)


def await_windows(count):
    goal = this_window() + count
    need(eventually(lambda: goal in database.windows("q") or sink.poll() is not None), "the sink neither delivers nor ends")


await_windows(8)
run("pg_dump", "-Fc", "-f", "dump", *["-t", "q"] * (not CONTROL))
await_windows(5)
run("pg_restore", "--clean", "dump")
await_windows(8)
print(text_of("sink.log"))
bare = database.sql("SELECT window_number FROM braid_windows WHERE window_start NOT IN (SELECT window_time FROM q)")
verdict(int(bool(bare) and sink.poll() is None), f"{len(bare)} windows count as delivered and have no rows; the sink's exit status is {sink.poll()}")
