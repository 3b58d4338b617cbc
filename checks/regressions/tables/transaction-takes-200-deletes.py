#!/usr/bin/env python3
"""psycopg's executemany deletes 201 rows by their keys in one transaction, which makes 7 kB of statements. --control deletes 200."""
from rig.pgport import *


def delete_many(server):
    with server.connect(autocommit=False) as connection:
        connection.cursor().executemany("DELETE FROM owners WHERE id = %s", [(key,) for key in range(200 if CONTROL else 201)])


conclude(unlike_outcomes({"executemany": delete_many}, keys=range(203)))
