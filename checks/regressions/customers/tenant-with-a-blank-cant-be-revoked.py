#!/usr/bin/env python3
"""A tenant's tokens are named after it, so `braid revoke TENANT` must end them. With --control the name has only ASCII letters."""
from rig.customers import *

c = Cluster({"ams": 3}, RECIPE).form()
tenant = "AcmeNetworks" if CONTROL else "Acme Networks"
made = c.braid("token", "--role", "analyst", "--tenant", tenant)
token = made.stdout.strip()
if made.returncode:
    fine("the name was refused: " + made.stderr)
name = granted(c, token, "session")["name"]
if name != tenant and name in made.stderr:
    fine("the command said which name the token has")
done = c.command("revoke", tenant)
ended = eventually(lambda: c.call("ams-1", "/v1/tables", token=token)[0] == 401, 10)
conclude(not ended and f"`braid revoke '{tenant}'` exits {done.returncode}, and the token works on; it was silently named {name}")
