#!/usr/bin/env python3
"""A table is refreshed by a DELETE and an INSERT in one implicit transaction, and the INSERT has a bad row.
The table must stay as it was. --control puts BEGIN and COMMIT around the same statements."""
from rig.pgport import *


def one_message(server):
    statements = "DELETE FROM owners; INSERT INTO owners VALUES (4, 'c4'), (5, NULL)"
    server.psql(f"BEGIN; {statements}; COMMIT" if CONTROL else statements)


def pipeline(server):
    with server.connect(autocommit=not CONTROL) as connection, connection.pipeline():
        connection.execute("DELETE FROM owners")
        connection.execute("INSERT INTO owners VALUES (%s, %s)", (5, None))


def batch(server):
    server.jdbc("c.setAutoCommit(false);" * CONTROL + """Statement s = c.createStatement();
        s.addBatch("DELETE FROM owners"); s.addBatch("INSERT INTO owners VALUES (5, NULL)"); s.executeBatch();""" + "c.commit();" * CONTROL)


conclude(unlike_tables({"one psql message": one_message, "a psycopg pipeline": pipeline, "a pgJDBC batch": batch}))
