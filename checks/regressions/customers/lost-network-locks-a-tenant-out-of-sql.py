#!/usr/bin/env python3
"""A tenant's pool holds five idle PostgreSQL sessions. Its machine loses the network and restarts, so the node hears of no close. Within three minutes
the tenant must get a session again. With --control the closes arrive. Needs psycopg."""
import psycopg
from rig.customers import *

own_network()
c = Cluster({"ams": 3}, TOTALS)
number = port()
c.site("ams")["nodes"][0]["postgres"] = f"127.0.0.1:{number}"
c.save()
c.form()
address, refusals = f"postgresql://braid:{token_of(c, 'aurora')}@127.0.0.1:{number}/postgres", []


def connect():
    try:
        return psycopg.connect(address, autocommit=True)
    except psycopg.OperationalError as error:
        refusals.append(" ".join(str(error).split()))


pool = [need(connect(), refusals) for _ in range(5)]
time.sleep(2)
if not CONTROL:
    c.nft(f"table ip cut {{ chain i {{ type filter hook input priority 0; tcp dport {number} drop; tcp sport {number} drop; }}; }}")
for session in pool:
    # With no lingering, the client's kernel forgets the connection at once, as at a restart.
    with socket.socket(fileno=os.dup(session.fileno())) as own:
        own.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    session.close()
time.sleep(5)
c.heal()
if eventually(connect, 180, 5):
    fine("the tenant has a session again")
bug("three minutes later, with no session open, the tenant still gets: " + refusals[-1])
