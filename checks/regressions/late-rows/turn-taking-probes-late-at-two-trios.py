#!/usr/bin/env python3
"""At a site with two trios, probes take the six nodes in turn, and one node freezes. --control: no freeze. --one-trio: three nodes."""
import itertools
from spread import *


def in_turn():
    turns = itertools.count(random.randrange(6))
    return lambda nodes: nodes[next(turns) % len(nodes)]


site = 3 if "--one-trio" in sys.argv else {"nodes": 6, "ingest": [["ams-1", "ams-2", "ams-3"], ["ams-4", "ams-5", "ams-6"]]}
Cluster({"ams": site}, NUMBERS + SQL).run(lambda c: judge(c, in_turn, 24))
