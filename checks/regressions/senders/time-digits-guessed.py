#!/usr/bin/env python3
"""Dates written as digits are taken for times since 1970. --control gives well-formed times. No cluster is needed."""
from rig import *

open("q.sql", "w").write("CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;")
cases = [("20270105104000.123", []), ("20270105104000123", []),
         ("5012027104000", ["--time-pattern", "ddMMyyyyHHmmss"]),   # a spreadsheet has dropped the leading zero
         ("30022027104000", ["--time-pattern", "ddMMyyyyHHmmss"]),  # 30 February
         ("202701051040", ["--time-pattern", "yyyyMMddHHmmss"]),    # this one is refused, as it should be
         ("20270105104000.123", ["--time-pattern", "yyyyMMddHHmmss"])]
if CONTROL:
    cases = [("2027-01-05 10:40:00.123", []), ("05012027104000", ["--time-pattern", "ddMMyyyyHHmmss"])]
wrong = []
for text, options in cases:
    open("in.csv", "w").write(f"ts,v\n{text},1\n")
    done = braid("run", "q.sql", "--input", "s=in.csv", *options)
    if done.returncode:
        need("line 2" in done.stderr and not CONTROL, done.stderr)
        continue
    read = time.strftime("%F %T", time.gmtime(json.loads(done.stdout)["window"]))
    say(text, *options, "->", read)
    if read != "2027-01-05 10:40:00":
        wrong.append((text, read))
verdict(1 if wrong else 0, f"times that were guessed wrongly, with exit status 0: {wrong}")
