#!/usr/bin/env python3
"""Numbered rows go from a Kafka topic, through the agent, Braid and `sink --typed`, into PostgreSQL, while each of those is killed or paused.
Every committed row must be saved once, and no aborted one. The tables must have just those that were on time.    topic-to-tables.py SEED FAULTS"""
import random
from rig import *

open("Fill.java", "w").write(r"""import org.apache.kafka.clients.producer.*; import org.apache.kafka.common.serialization.*;
void main(String[] a) throws Exception {
  try (var p = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", a[0], "transactional.id", "fill", "max.block.ms", 300000, "transaction.timeout.ms", 300000), new StringSerializer(), new StringSerializer())) {
    p.initTransactions(); long v = 0;
    for (int turn = 1; !new File("enough").exists(); turn++) {
      p.beginTransaction(); boolean aborts = turn % 5 == 0;
      for (int k = 0; k < 20; k++) {
        var lines = new StringBuilder();
        for (int n = k == 0 && turn % 31 == 0 ? 8000 : 1 + k; n > 0; n--) lines.append("{\"source\":\"p" + v % 7 + "\",\"v\":" + (aborts ? -1 : ++v) + ",\"t\":\"é\\t\\\\N\\\"\\n\"}\n");
        p.send(new ProducerRecord<>("t", k % 4, null, lines.toString()));
      }
      if (turn % 50 == 1) { p.send(new ProducerRecord<>("t", null)); p.send(new ProducerRecord<>("t", "{bad")); }
      p.flush(); if (aborts) p.abortTransaction(); else p.commitTransaction();
      IO.println("committed " + v); Thread.sleep(100);
    } } }""")
dice, kafka, pg = random.Random(int(sys.argv[1])), Kafka(more="num.partitions=4\noffsets.topic.num.partitions=1\noffsets.topic.replication.factor=1"), Postgres()
cluster = Cluster({"ams": 3}, """CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR); CREATE QUERY total AS SELECT COUNT(*) AS n, SUM(v) AS s FROM s;
CREATE QUERY "order" AS SELECT v / 100 AS "user", t, COUNT(*) AS n, SUM(v) AS s, AVG(v * 1e0) AS mean, MAX(ts) AS newest FROM s GROUP BY 1, 2;""", jit=True, patience=10).form()
fill = launch(java("Fill.java", kafka.lib + "/*") + [kafka.address], "fill.log")
need(eventually(lambda: "committed" in text_of("fill.log")), "the topic was not filled")
starts = {"agent": lambda: tool("agent.log", "agent", "--format", "jsonl", "--stream", "s", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR", "--to", cluster.urls(), "--source", "a",
                                "--spool", "spool", "--brokers", kafka.address, "--topic", "t", "--group", "g", "--from-beginning"),
          "sink": lambda: tool("sink.log", "sink", "total", "order", "--nodes", cluster.urls(), "--typed", "--database", pg.url)}
running = {"sink": starts["sink"]()}
need(eventually(lambda: pg.windows("total") and pg.windows("order")), "the sink wrote nothing: " + text_of("sink.log"))
running["agent"] = starts["agent"]()
kinds = ["agent"] * 4 + ["term", "sink", "sink", "broker", "postgres", "node", "nodes", "pause"]
for kind in dice.sample(kinds * (int(sys.argv[2]) // len(kinds)), int(sys.argv[2])):
    time.sleep(3 + 4 * dice.random())
    for name, process in running.items():
        if process.poll() is not None: verdict(1, f"the {name} ended: " + text_of(process.log)[-900:])
    say(kind, pg.sql("SELECT sum(n) FROM total"))
    if kind in running: kill(running[kind]); running[kind] = starts[kind]()
    if kind == "term": kill(running["agent"], signal.SIGTERM); running["agent"] = starts["agent"]()
    if kind == "broker": kill(kafka.process); kafka.start()
    if kind == "postgres": pg.stop(); pg.start()
    if kind == "pause": running["agent"].send_signal(signal.SIGSTOP); time.sleep(6); running["agent"].send_signal(signal.SIGCONT)
    if kind.startswith("node"):
        for node in (nodes := dice.sample(cluster.nodes, 1 if kind == "node" else 3)): cluster.kill(node)
        time.sleep(2); kill(running["agent"]); running["agent"] = starts["agent"]()
        for node in nodes: cluster.start(node)
open("enough", "w")
need(fill.wait() == 0, "the producer failed")
n = int(text_of("fill.log").split("committed")[-1].split()[0])
totals = lambda: pg.sql('''SELECT sum(n), sum(s) FROM total UNION ALL SELECT sum(n), sum(s) FROM "order" WHERE t = E'é\\t\\\\N"\\n' ''')
raw = lambda where: (answer := cluster.call("ams-1", "/v1/select", "SELECT count(*) AS n, count(DISTINCT v) AS d, sum(v) AS s FROM s" + where, 90))[0] == 200 and answer[1]["rows"][0]
every = {"n": n, "d": n, "s": n * (n + 1) // 2}
eventually(lambda: raw("") == every, 90, 2); time.sleep(5)
saved, on_time = need(eventually(lambda: raw("")), "no answer"), need(eventually(lambda: raw(" WHERE NOT late")), "no answer")
need(on_time["n"], "no row was on time")
wanted = [f"{on_time['n']}|{on_time['s']}"] * 2
eventually(lambda: totals() == wanted, 30)
verdict(int(saved != every or totals() != wanted or any(faults_of(pg.windows(q)) for q in ("total", "order"))),
        f"of {every}, {saved} are saved; the tables should have {wanted[0]}, and have {totals()}, in {len(pg.windows('total'))} windows")
