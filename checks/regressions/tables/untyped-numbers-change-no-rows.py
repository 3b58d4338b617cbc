#!/usr/bin/env python3
"""INSERT and DELETE get their numbers and booleans as text of no type, as node-postgres and plain PQexecParams send them.
They must work as in PostgreSQL. --control sends the same values with their types."""
from rig.pgport import *


def run(statement, *values, then=None):
    def calls(server):
        with server.connect() as connection:
            # psycopg gives a str no type.
            count = connection.execute(statement, values if CONTROL else [str(value).lower() for value in values]).rowcount
            return connection.execute(then).fetchall() if then else count
    return calls


conclude(unlike_outcomes({
    "SELECT": run("SELECT id FROM owners WHERE id = %s", 2),
    "INSERT": run("INSERT INTO owners VALUES (%s, %s)", 4, "c4"),
    "DELETE": run("DELETE FROM owners WHERE id = %s", 2),
    "INSERT of a boolean": run("INSERT INTO rules VALUES (%s, %s)", "loss", True, then="SELECT name, muted FROM rules"),
}, "CREATE TABLE rules (name VARCHAR, muted BOOLEAN, PRIMARY KEY (name));"))
