#!/usr/bin/env python3
"""A transaction ends with AND CHAIN, which begins the next. That one deletes every row, and is rolled back. No row may go.
psql stops at its first error, so refusing AND CHAIN passes too. --control writes BEGIN in its place."""
from rig.pgport import *


def chained(end):
    between = [end, "BEGIN"] if CONTROL else [end + " AND CHAIN"]
    return lambda server: server.psql("BEGIN", "INSERT INTO owners VALUES (4, 'c4')", *between, "DELETE FROM owners", "ROLLBACK")


conclude(unlike_tables({end + " AND CHAIN": chained(end) for end in ("COMMIT", "ROLLBACK", "END", "ABORT")}))
