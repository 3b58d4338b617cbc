#!/usr/bin/env python3
"""A file's header misspells one of the table's columns `site`, `region` and `source`. The load must be refused, as for any other name.
--control misspells `customer`."""
from rig.loads import *

tables = Tables("CREATE TABLE probes (id BIGINT, customer VARCHAR, site VARCHAR, region VARCHAR, source VARCHAR, PRIMARY KEY (id));")
FILE, ROW = "id,customer,site,region,source\n1,Aurora,ams,europe,atlas\n", (1, "Aurora", "ams", "europe", "atlas")
need(tables.load("probes", FILE) == (0, [ROW]), "the sound file was not loaded")
slips = {"customer": "custmer"} if CONTROL else {"site": "stie", "region": "regoin", "source": "sources"}
conclude("; ".join(filter(None, (tables.loads_or_refuses("probes", FILE.replace(*slip), [ROW]) for slip in slips.items()))))
