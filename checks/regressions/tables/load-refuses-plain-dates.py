#!/usr/bin/env python3
"""A file has dates with no time of day for a TIMESTAMP column. It must load as it is, or with the --time-pattern that the refusal asks for.
--control adds 00:00 to the dates."""
from rig.loads import *

tables = Tables("CREATE TABLE contracts (id BIGINT, since TIMESTAMP, PRIMARY KEY (id));")
FILE = "id,since\n1,2027-01-05{0}\n2,2026-12-31{0}\n"
status, wanted = tables.load("contracts", FILE.format(" 00:00:00"))
need(status == 0 and len(wanted) == 2, "the file with times was not loaded")
for options in [], ["--time-pattern", "yyyy-MM-dd"], ["--time-pattern", "yyyy-MM-dd[ HH:mm]"]:
    if tables.load("contracts", FILE.format(" 00:00" * CONTROL), *options) == (0, wanted):
        fine(f"the dates load with the options {options}")
bug("2027-01-05 is refused, and so it is with --time-pattern yyyy-MM-dd")
