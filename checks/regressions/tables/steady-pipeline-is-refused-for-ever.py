#!/usr/bin/env python3
"""A client keeps 100 INSERTs of new keys in flight on PostgreSQL's port, and sends one more for each answer. Another client makes one DELETE by a condition.
An INSERT that is sent 5 s or more after that DELETE's answer must not be refused. With --control it keeps 10 in flight."""
from rig.pgport import *

server = Braid()
link = server.connect()
wire = link.pgconn
wire.enter_pipeline_mode()
keys, in_flight, answers, deleted = iter(range(100, 10**6)), collections.deque(), [], []


def send():
    wire.send_query_params(b"INSERT INTO owners (id, customer) VALUES ($1, $2)", [b"%d" % next(keys), b"Aurora Networks of Amsterdam, wholesale transit and peering"], [20, 25])
    wire.pipeline_sync()
    in_flight.append(time.time())


def delete():
    time.sleep(4)
    need(server.cluster.api("sql", "DELETE FROM owners WHERE customer = 'c1'", at="ams-2")[0] == 200, "the DELETE failed")
    deleted.append(time.time())


spawn(delete)
while not deleted or time.time() < deleted[0] + 30:
    while len(in_flight) < (10 if CONTROL else 100):
        send()
    error = None
    while not (result := wire.get_result()) or result.status != psycopg.pq.ExecStatus.PIPELINE_SYNC:
        error = error or result and result.error_message.decode()
    sent = in_flight.popleft()
    answers.append((sent, time.time() - sent, error))
later = need([(sent - deleted[0], error) for sent, _, error in answers if sent > deleted[0] + 5], "no later INSERT was answered")
refused = [each for each in later if each[1]]
say(f"no INSERT waited over {max(wait for _, wait, _ in answers):.1f} s; {len(answers)} were answered")
conclude(refused and f"{len(refused)} of {len(later)} later INSERTs were refused, the last sent {refused[-1][0]:.0f} s after the DELETE: {refused[-1][1].strip()}")
