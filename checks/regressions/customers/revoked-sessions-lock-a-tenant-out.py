#!/usr/bin/env python3
"""A customer's token has five PostgreSQL sessions, one with a cursor, when it is revoked. The cursor must give no more rows, and
the customer's new token must get in. With --control the old sessions are closed by their client."""
import asyncio, asyncpg
from rig.customers import *

c = Cluster({"ams": 3}, RECIPE)
PG = port()
c.site("ams")["nodes"][0]["postgres"] = f"127.0.0.1:{PG}"
c.save()
c.form()
old, new = token_of(c, "aurora", "--name", "aurora-old"), token_of(c, "aurora", "--name", "aurora-new")
c.must("tables/rules/rows", json.dumps([dict(customer="aurora", name=f"rule {k}", kind="loss", prefix="10.0.0.0/24") for k in range(100)]))
connect = lambda token: asyncpg.connect(host="127.0.0.1", port=PG, user="aurora", password=token, ssl=False)
REFUSED = (asyncpg.PostgresError, asyncpg.InterfaceError, OSError)


async def scenario():
    wrong = []
    pool = [await connect(old) for _ in range(5)]
    await pool[0].transaction().start()
    cursor = await pool[0].cursor("SELECT name FROM rules")
    await cursor.fetch(1)
    if CONTROL:
        for session in pool:
            await session.close()
    need(c.command("revoke", "aurora-old").returncode == 0, "not revoked")
    need(eventually(lambda: c.call("ams-1", "/v1/tables", token=old)[0] == 401, 10), "the node has not heard of it")
    await asyncio.sleep(30)
    try:
        wrong.append(f"the revoked token fetched {len(await cursor.fetch(1000))} more rows after 30 s")
    except REFUSED as refusal:
        say("the cursor:", refusal)
    try:
        say("the new token sees", await (await connect(new)).fetchval("SELECT count(*) FROM rules"), "rules")
    except REFUSED as refusal:
        wrong.append(f"the new token is refused: {refusal}")
    return wrong


conclude(asyncio.run(scenario()))
