#!/usr/bin/env python3
"""secure-chain.py [SEED [SECONDS]]: 40 Java writers share one sender over TLS, and come and go. A sink copies two queries to Kafka.
Meanwhile one thing at a time is killed or frozen (a node, the broker or the sink), or the certificate is renewed.
Every row must be saved once and on time, and each topic must hold the consoles' windows, once and in order."""
from decimal import Decimal
from rig import *
from rig.tls import SecureCluster

seed, seconds = map(int, (sys.argv[1:] + ["1", "180"][len(sys.argv) - 1:]))
draw = random.Random(seed)
WRITERS = r"""import dev.braid.client.*; import dev.braid.frame.*;
void main(String[] a) throws Exception {
  var schema = Schema.parse("ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR");
  var sender = new BatchSender(Nodes.of(System.getenv("BRAID_TOKEN"), a[0].split(",")).trusting(Path.of("ca.crt")), null, "s", schema);
  var next = new AtomicLong();
  try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
    for (int i = 0; i < 40; i++) { var name = "w" + i; threads.execute(() -> {
      while (!Files.exists(Path.of("stop")))
        try (var writer = new StreamWriter(sender, name, schema, Path.of("spool", name), (batch, receipt) -> {
            if (batch.rowCount() > 0 && !receipt.lateWindows().isEmpty()) IO.println("late " + name + " " + LocalTime.now() + " " + receipt); })) {
          for (int left = 100 + new Random().nextInt(900); left > 0 && !Files.exists(Path.of("stop")); left--) {
            writer.add(next.getAndIncrement(), "\"\\\n\0\uD83D\uDE00");
            Thread.sleep(50);
          }
        } catch (Exception e) { IO.println("failed " + name + " " + e); return; } }); } }
  IO.println("added " + next); }"""
kafka = Kafka()
c = SecureCluster({"ams": 3}, TOTALS + "CREATE QUERY odd AS SELECT v, t, v * -1e-9 AS d, CAST(v AS DECIMAL(12, 2)) AS x, v + 9007199254740993 AS big FROM s;", jit=True).form()
first = this_window()
open("Writers.java", "w").write(WRITERS)
writers = launch(java("Writers.java", HOME + "/build/lib/*") + [c.urls()], "writers.log")
start_sink = lambda: tool("sink.log", "sink", "q", "odd", "--nodes", c.urls(), "--ca", "ca.crt", "--from", str(first), "--brokers", kafka.address, "--topic", "{query}")
sink, end, faults = start_sink(), time.time() + seconds, collections.Counter()
time.sleep(15)
need(writers.poll() is None, text_of("writers.log"))
while time.time() < end:
    node, fault = draw.choice(c.nodes), draw.choice(["kill", "kill", "freeze", "freeze", "broker", "sink", "second sink", "renewal"])
    say(fault, node)
    faults[fault] += 1
    if fault == "kill":
        c.kill(node)
        time.sleep(draw.uniform(0, 4))
        c.start(node)
        need(c.ready(node), node + " is not ready")
    elif fault == "freeze":
        c.pause(node)
        time.sleep(draw.uniform(1, 8))
        c.resume(node)
    elif fault == "broker":
        kill(kafka.process)
        kafka.start()
    elif fault == "renewal":
        c.renew(key=draw.choice(["rsa:2048", "ec -pkeyopt ec_paramgen_curve:P-256"]))
    else:
        if sink.poll() is not None:
            bug("the newest sink ended: " + text_of("sink.log")[-600:])
        if fault == "sink":
            kill(sink)
        sink = start_sink()
    time.sleep(draw.uniform(5, 9))
open("stop", "w").close()
writers.wait(90)
last, said = this_window(), text_of("writers.log").splitlines()
added = int(said[-1].split()[1])
wrong = [line for line in said if line.startswith(("late", "failed"))][:8]
status, batches = c.export("ams-1", first, last)
need(status == 200, batches)
if sorted(row["v"] for batch in batches for row in batch["rows"]) != list(range(added)):
    wrong.append("the export lacks or repeats rows")
for query in "q", "odd":
    events = c.windows("ams-2", query, first, last, parse_float=Decimal)
    eventually(lambda: last in kafka.windows(query), 90)
    copied = [json.loads(value, parse_float=Decimal) for _, value in kafka.records(query)]
    if copied[:len(events)] != [{k: v for k, v in event.items() if k != "late"} for event in events.values()]:
        wrong.append(f"the topic {query} has {len(copied)} of {len(events)} windows, or differs: {text_of('sink.log')[-600:]}")
    if query == "q" and sum(row["n"] for event in events.values() for row in event["rows"]) != added:
        wrong.append("the windows don't count every row")
say(added, "rows,", last - first, "windows,", dict(faults))
conclude(wrong)
