#!/usr/bin/env python3
"""A query's column `n` is always 7. Clients poll it with prepared statements, while the query is replaced by one whose `n` is a DOUBLE.
They must go on reading 7, or get an error as from PostgreSQL after ALTER COLUMN. --control keeps the column's type."""
import asyncio, importlib.util
from rig.pgport import *

NEW_TYPE = "BIGINT" if CONTROL else "DOUBLE"
QUERY = "CREATE OR REPLACE QUERY q AS SELECT CAST(COUNT(*) + 7 AS {}) AS n FROM s WHERE v > {};"
POLL = "SELECT n FROM q WHERE n IS NOT NULL ORDER BY window_time DESC LIMIT 1"


def by_jdbc(server):
    client = server.jdbc_process(f'PreparedStatement p = c.prepareStatement("{POLL}");' + """
        while (IO.readln() != null)
          try (ResultSet r = p.executeQuery()) { IO.println(r.next() ? r.getObject(1) : "no row"); }
          catch (SQLException e) { IO.println("error " + e.getMessage().replace("\\n", " ")); }""")

    def poll():
        print(file=client.stdin, flush=True)
        return need(client.stdout.readline().strip(), "the Java client ended")
    return poll


def by_psycopg(server):
    connection = server.connect()

    def poll():
        row, error = server.attempt(lambda _: connection.execute(POLL, prepare=True, binary=True).fetchone())
        return "error " + error if error else str(row[0])
    return poll


def by_asyncpg(server):
    import asyncpg
    run = asyncio.new_event_loop().run_until_complete
    connection = run(asyncpg.connect(server.address))

    def poll():
        try:
            return str(run(connection.fetchval(POLL)))
        except asyncpg.PostgresError as error:
            return f"error {error}"
    return poll


ways = [by_jdbc, by_psycopg] + [by_asyncpg] * bool(importlib.util.find_spec("asyncpg"))
ours = Braid(QUERY.format("BIGINT", 0))
theirs = Reference("CREATE TABLE q AS SELECT 7::bigint AS n, now() AS window_time")
newest = lambda: ours.attempt(lambda server: server.psql("SELECT epoch(max(window_time))::bigint FROM q WHERE n = 7"))[0]
need(eventually(newest), "the query has no rows")
polls = {f"{way.__name__[3:]} at {server.name}": way(server) for server in (ours, theirs) for way in ways}
for name, poll in polls.items():
    need([poll() for _ in range(8)] == ["7"] * 8, name + " does not read 7 at first")
first = ours.cluster.must("queries", QUERY.format(NEW_TYPE, 1))["queries"][0]["first_window"]
theirs.psql("ALTER TABLE q ALTER n TYPE " + NEW_TYPE.replace("DOUBLE", "float8"))
need(eventually(lambda: int((newest() or [0])[0]) > first), "the new version has no rows")
wrong = []
for name, poll in polls.items():
    read = [poll() for _ in range(3)]
    say(name, "reads", read)
    if any(value not in ("7", "7.0") and not value.startswith("error") for value in read):
        need(name.endswith(ours.name), "PostgreSQL's client is wrong too")
        wrong.append(f"{name} reads 7 as {read}")
conclude("; ".join(wrong))
