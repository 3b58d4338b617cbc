#!/usr/bin/env python3
"""Comments must end where PostgreSQL and psql end them: `--` at a carriage return too, and a block after the blocks within it.
--control has a line feed for the carriage return, and no block within the block."""
from rig.pgport import *

LINE_END, NOTE = ("\n", "-- the yearly clean-up") if CONTROL else ("\r", "/* the yearly clean-up */")


def switched_off(end):
    return lambda server: server.psql(file=f"/* Switched off for now.\n{NOTE}\nDELETE FROM owners;\n{end}\nSELECT count(*) FROM owners;\n")


conclude(unlike_tables({
    "a WHERE after a comment's line": lambda server: server.psql(f"DELETE FROM owners -- just this one{LINE_END}WHERE id = 1"),
    "a DELETE within a comment": switched_off("*/"),
    "a DELETE within a comment that ends in --*/": switched_off("--*/"),
}))
