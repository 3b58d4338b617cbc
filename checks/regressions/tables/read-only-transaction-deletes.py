#!/usr/bin/env python3
"""A DELETE is sent in a transaction that the client has made read-only, in each of the usual ways. No row may go.
Each client stops at its first error, so refusing the mode passes too. --control asks for READ WRITE, and both servers delete."""
from rig.pgport import *

MODE, DELETE = "READ WRITE" if CONTROL else "READ ONLY", "DELETE FROM owners"


def attribute(server):
    with server.connect(autocommit=False) as connection:
        connection.read_only = not CONTROL
        connection.execute(DELETE)


def option(server):
    with server.connect(options="-c default_transaction_read_only=" + ("off" if CONTROL else "on")) as connection:
        connection.execute(DELETE)


conclude(unlike_tables({
    "BEGIN": lambda server: server.psql("BEGIN " + MODE, DELETE, "COMMIT"),
    "START TRANSACTION": lambda server: server.psql("START TRANSACTION ISOLATION LEVEL READ COMMITTED, " + MODE, DELETE, "COMMIT"),
    "SET TRANSACTION": lambda server: server.psql("BEGIN", "SET TRANSACTION " + MODE, DELETE, "COMMIT"),
    "SET SESSION CHARACTERISTICS": lambda server: server.psql("SET SESSION CHARACTERISTICS AS TRANSACTION " + MODE, DELETE),
    "psycopg's read_only": attribute,
    "the connection's options": option,
    "pgJDBC's setReadOnly": lambda server: server.jdbc(
        f'c.setAutoCommit(false); c.setReadOnly({str(not CONTROL).lower()}); c.createStatement().execute("{DELETE}"); c.commit();'),
}))
