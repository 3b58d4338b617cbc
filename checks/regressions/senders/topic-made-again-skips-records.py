#!/usr/bin/env python3
"""An agent reads a topic, and is started again whenever it exits. The broker loses the topic's tail, and then the topic is twice deleted and
made again, with more records than before: once while the agent is frozen. Each record must be saved once. --control: none of that happens."""
from rig import *

open("Fill.java", "w").write(r"""import org.apache.kafka.clients.admin.*; import org.apache.kafka.clients.producer.*; import org.apache.kafka.common.serialization.*;
void main(String[] a) throws Exception {
  var settings = Map.<String, Object>of("bootstrap.servers", a[0]);
  try (var admin = Admin.create(settings)) { if (a[3].equals("True")) admin.deleteTopics(List.of("t")).all().get(); }
  Thread.sleep(500);
  try (var p = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
    for (int v = Integer.parseInt(a[1]); v < Integer.parseInt(a[2]); v++) p.send(new ProducerRecord<>("t", "{\"v\":" + v + "}")).get();
  } }""")
kafka = Kafka(more="offsets.topic.num.partitions=1\noffsets.topic.replication.factor=1")
c = Cluster({"a": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT v FROM s;").form()
first, made, wrong = this_window(), 0, []
saved = lambda: collections.Counter(row["v"] for batch in need(eventually(export), "no export")[0] for row in batch["rows"])
export = lambda: (answer := c.export("a-1", first, this_window()))[0] == 200 and [answer[1]]
start = lambda *more: tool("agent.log", "agent", "--format", "jsonl", "--stream", "s", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT", "--to", c.urls(),
                           "--source", "a", "--spool", "spool", "--brokers", kafka.address, "--topic", "t", "--group", "g", *more)


def fill(count, afresh=False):
    global made
    subprocess.run(java("Fill.java", kafka.lib + "/*") + [kafka.address, str(made), str(made + count), str(afresh and not CONTROL)], check=True, capture_output=True)
    made += count
    return range(made - count, made)


def check(step, records):
    def arrived():
        global agent
        if agent.poll() is not None: agent = start()
        return records[-1] in saved()

    eventually(arrived, 40)
    for _ in range(8): time.sleep(1); arrived()
    times = collections.Counter(map(saved().__getitem__, records))
    say(step, "- records by the times that they count:", dict(times))
    if set(times) != {1}: wrong.append((step, dict(times)))


records = fill(50)
agent = start("--from-beginning")
check("at first", records)
segment = "kafka-data/t-0/00000000000000000000.log"
size = os.path.getsize(segment)
check("before the loss", fill(50))
agent.send_signal(signal.SIGSTOP)
kill(kafka.process)
if not CONTROL: os.truncate(segment, size)
kafka.start()
records = fill(100)
agent.send_signal(signal.SIGCONT)
check("after a lost tail", records)
check("in a new topic", fill(300, afresh=True))
agent.send_signal(signal.SIGSTOP)
records = fill(600, afresh=True)
agent.send_signal(signal.SIGCONT)
check("in one that was made while it was frozen", records)
print(*(line[:200] for line in text_of("agent.log").splitlines() if " rows" not in line), sep="\n")
conclude(wrong)
