#!/usr/bin/env python3
"""Two joined files, whose headers differ in case, are loaded into a table that has only text columns. The load must be exact, or be refused.
--control gives the table a column of numbers too."""
from rig.loads import *

column, name, cell, value = (", n BIGINT", ",n", ",1", (1,)) if CONTROL else ("", "", "", ())
tables = Tables(f"CREATE TABLE hosts (host VARCHAR, customer VARCHAR{column}, PRIMARY KEY (host));")
FIRST = f"host,customer{name}\nweb-1,Aurora{cell}\n"
SECONDS = [f"Host,Customer{name}\nweb-2,Borealis{cell}\n", f"Customer,Host{name}\nBorealis,web-2{cell}\n"]
WANTED = [("web-1", "Aurora", *value), ("web-2", "Borealis", *value)]
conclude("; ".join(filter(None, (tables.loads_or_refuses("hosts", FIRST + second, WANTED) for second in SECONDS))))
