#!/usr/bin/env python3
"""A file has rows that equal its header, once case and punctuation are left out. They must be loaded, or the file refused.
--control gives those rows one more letter."""
from rig.loads import *

tables = Tables("""CREATE TABLE muted (host VARCHAR, PRIMARY KEY (host));
CREATE TABLE labels (name VARCHAR, label VARCHAR, PRIMARY KEY (name));""")
X = "x" * CONTROL
files = {"muted": ("host", [("gateway",), ("host." + X,), ("HOST" + X,), ("printer",)]),
         "labels": ("name,label", [("loss", "Loss"), ("_name" + X, "Label:"), ("rtt", "Round trip")])}
conclude("; ".join(filter(None, (tables.loads_or_refuses(table, "\n".join([header, *map(",".join, rows), ""]), rows)
                                 for table, (header, rows) in files.items()))))
