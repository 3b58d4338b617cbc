#!/usr/bin/env python3
"""Files with tabs or semicolons are loaded into a table of text. Each has a line in which only the key's name stands beside the separator.
The load must be exact, or be refused. --control gives the table a column of numbers too."""
from rig.loads import *

tables = Tables(f"CREATE TABLE names (customer VARCHAR, note VARCHAR{', n BIGINT' * CONTROL}, PRIMARY KEY (customer));")
name, cell = (["n"], ["1"]) if CONTROL else ([], [])
NAMES = ["alice", "bob"]
FILES = [("\t", [["", "customer", *name], *([str(index), each, *cell] for index, each in enumerate(NAMES))]),  # As pandas writes its index.
         (";", [["customer", *name, ""], *([each, *cell, ""] for each in NAMES)])]  # As a spreadsheet writes an empty column.
WANTED = [(each, None, *map(int, cell)) for each in NAMES]
texts = ["".join(separator.join(line) + "\n" for line in lines) for separator, lines in FILES]
conclude("; ".join(filter(None, (tables.loads_or_refuses("names", text, WANTED) for text in texts))))
