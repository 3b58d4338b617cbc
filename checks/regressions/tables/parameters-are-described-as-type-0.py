#!/usr/bin/env python3
"""Statements are prepared with no types for their parameters, and the server is asked for those, as asyncpg always does.
It must name a type for each. If asyncpg is installed, it runs the statements too. --control has constants in the parameters' place."""
import asyncio, importlib.util
from rig.pgport import *

STATEMENTS = [("SELECT customer FROM owners WHERE id = $1", 2), ("SELECT id FROM owners WHERE customer = $1", "c2"),
              ("SELECT customer FROM owners WHERE id = $1::bigint", 2), ("INSERT INTO owners VALUES ($1, 'c4')", 4),
              ("DELETE FROM owners WHERE customer = $1", "c2")]


def described(text, values):
    def calls(server):
        with server.connect() as connection:
            connection.pgconn.prepare(b"p", text.encode())
            description = connection.pgconn.describe_prepared(b"p")
            if description.error_message:
                raise Refused(description.error_message.decode())
            if 0 in map(description.param_type, range(description.nparams)):
                raise Refused("the parameter has the type 0")
    return calls


def by_asyncpg(text, values):
    import asyncpg

    async def fetch(server):
        connection = await asyncpg.connect(server.address)
        try:
            return [tuple(row) for row in await connection.fetch(text, *values, timeout=60)]
        except (asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError, RecursionError) as error:
            raise Refused(repr(error))
        finally:
            connection.terminate()
    return lambda server: asyncio.run(fetch(server))


ways = [by_asyncpg] * bool(importlib.util.find_spec("asyncpg")) + [described]
conclude(unlike_outcomes({f"{way.__name__} {text}": way(text.replace("$1", repr(value)), []) if CONTROL else way(text, [value])
                          for way in ways for text, value in STATEMENTS}))
