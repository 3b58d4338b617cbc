#!/usr/bin/env python3
"""asyncpg gives `= ANY($1)` a list of numbers. --control gives it a list of texts."""
import asyncio, asyncpg
from rig.pgport import *


async def ask(address):
    connection = await asyncpg.connect(address)
    column, values = ("customer", ["c1", "c3"]) if CONTROL else ("id", [1, 3])
    return [row[0] for row in await connection.fetch(f"SELECT id FROM owners WHERE {column} = ANY($1) ORDER BY 1", values)]


try:
    found = asyncio.run(ask(Braid().address))
except asyncpg.PostgresError as refusal:
    bug(f"it is refused: {refusal}")
need(found == [1, 3], f"it finds {found}")
fine("it finds both rows")
