#!/usr/bin/env python3
"""A spreadsheet has saved three keys of 15 digits as 8.93102E+14. The load must be refused, as it is for a time in that form.
--control has the keys with all their digits."""
from rig.loads import *

tables = Tables("CREATE TABLE modems (id BIGINT, customer VARCHAR, PRIMARY KEY (id));")
ROWS = [(893102000000011, "Aurora"), (893102000000012, "Borealis"), (893102000000013, "Corona")]
text = "id,customer\n" + "".join(f"{key if CONTROL else format(key, '.5E')},{customer}\n" for key, customer in ROWS)
conclude(tables.loads_or_refuses("modems", text, ROWS))
