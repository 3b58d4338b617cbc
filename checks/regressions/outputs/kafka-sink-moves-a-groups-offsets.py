#!/usr/bin/env python3
"""A sink and its topic's consumer share one file of client properties, which has the consumer's group.id. The sink restarts while the consumer is stopped.
The consumer must still get every window. --control gives the sink a file with no group.id."""
from rig import *

kafka = Kafka(more="offsets.topic.num.partitions=1\noffsets.topic.replication.factor=1\ngroup.initial.rebalance.delay.ms=0")
c = Cluster({"ams": 3}, TOTALS).form()
open("client.properties", "w").write("" if CONTROL else "group.id=reports\n")
open("Reports.java", "w").write("""import org.apache.kafka.clients.consumer.*; import org.apache.kafka.common.serialization.*;
void main(String[] a) {
  try (var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", a[0], "group.id", "reports", "isolation.level", "read_committed",
      "auto.offset.reset", "earliest"), new StringDeserializer(), new StringDeserializer())) {
    consumer.subscribe(List.of("t"));
    for (int read = 0; read < 3; ) for (var record : consumer.poll(Duration.ofSeconds(1))) { IO.println(record.key().substring(2)); read++; } } }""")
consume = lambda: list(map(int, subprocess.run(java("Reports.java", kafka.lib + "/*") + [kafka.address], capture_output=True, timeout=90, check=True).stdout.split()))


def start(log):
    sink = tool(log, "sink", "q", "--nodes", c.urls(), "--brokers", kafka.address, "--topic", "t", "--kafka-settings", "client.properties")
    need(eventually(lambda: "Delivering" in text_of(log), 90), "nothing was delivered")
    return sink


sink = start("first.log")
windows = consume()
time.sleep(10)
kill(sink, signal.SIGTERM)
start("second.log")
windows += consume()
need(not faults_of(kafka.windows("t")), "the topic itself has a gap")
conclude(faults_of(windows) and f"the topic is whole, but its consumer jumps {faults_of(windows)}")
