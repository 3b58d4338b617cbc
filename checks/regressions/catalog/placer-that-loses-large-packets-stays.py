#!/usr/bin/env python3
"""The placer's machine loses the packets of over 1,400 bytes that it sends. The other members are sound, so changes must go on.
--control: it loses all that it sends."""
from rig import *
from rig.wide import WideCluster

c = WideCluster({"ams": 3, "nyc": dict(nodes=2, streams=[]), "tyo": dict(nodes=1, streams=[])}, LANTERNET).form()
time.sleep(10)
placer = need(eventually(c.placer), "no placer")
sound = c.others([placer])
token = c.braid("token", "--role", "read").stdout.strip()
need(c.call(sound[0], "/v1/queries", token=token)[0] == 200, "the token doesn't work")
c.drop([placer], sound, f"ip length > {0 if CONTROL else 1400}", both=False)
time.sleep(15)
created = c.api("queries", text_of(HOME + "/examples/incidents.sql"), seconds=30, at=sound)
say("the new query got", str(created)[:200])
revoked = c.api("revocations", {"token": token}, seconds=30, at=sound)
say("the revocation got", revoked, "and the token gets", c.call(sound[0], "/v1/queries", token=token)[0])
say("the placer was", placer, "and is", c.placer(sound[0]), c.problems(sound))
need({created[0], revoked[0]} <= {0, 200, 409, 503}, "a request was wrong")
conclude((created[0], revoked[0]) != (200, 200) and f"with one faulty node of six, a new query got {created[0]} and a revocation got {revoked[0]}")
