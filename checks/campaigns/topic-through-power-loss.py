#!/usr/bin/env python3
"""topic-through-power-loss.py [SEED [ROUNDS]]: an agent reads numbered records from Kafka, while its spool's disk loses power or fills, with its link
sound or cut. It is started again each time. Every record must be saved once."""
from rig import *

own_network()
seed, rounds = map(int, (sys.argv[1:] + ["1", "20"][len(sys.argv) - 1:]))
draw = random.Random(seed)
need(os.environ.get("KAFKA_LIB"), "KAFKA_LIB must name a folder with Kafka's jars, since Maven can't fetch them from here")
open("Numbers.java", "w").write(r"""import org.apache.kafka.clients.producer.*; import org.apache.kafka.common.serialization.*;
void main(String[] a) throws Exception {
  int v = 0;
  try (var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", a[0]), new StringSerializer(), new StringSerializer())) {
    for (; !Files.exists(Path.of("stop")); Thread.sleep(2)) {
      producer.send(new ProducerRecord<>("t", "" + v, "{\"v\":" + v++ + "} {\"v\":" + v++ + "}")).get();
      if (v == 2) IO.println("began"); } }
  IO.println(v); }""")
subprocess.run("truncate -s 64M disk.img && mkfs.ext4 -q -m 0 disk.img && mkdir disk && mount -o loop disk.img disk", shell=True, check=True)
kafka = Kafka(more="num.partitions=3\noffsets.topic.num.partitions=1\noffsets.topic.replication.factor=1")
c = Cluster({"ams": 3}, TOTALS).form()
link, first = Link(c.ports.values()), this_window()
producer = launch(java("Numbers.java", kafka.lib + "/*") + [kafka.address], "numbers.log")
need(eventually(lambda: "began" in text_of("numbers.log")), "nothing was produced")
start = lambda: tool("agent.log", "agent", "--format", "jsonl", "--stream", "s", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR", "--to", ",".join(link.urls),
                     "--site", "ams", "--source", "a", "--spool", "disk/spool", "--brokers", kafka.address, "--topic", "t", "--group", "g", "--from-beginning")
wrong = []
for _ in range(rounds):
    agent, fault, is_cut = start(), draw.choice(["power", "power", "full"]), draw.random() < 0.4
    time.sleep(draw.uniform(1, 5))
    if is_cut:
        link.cut()
        time.sleep(draw.uniform(0, 2))
    if agent.poll() is not None:
        wrong.append("the agent ended by itself: " + text_of("agent.log")[-300:])
    say(fault, "with the link cut" * is_cut)
    if fault == "full":
        for _ in range(15):
            subprocess.run("dd if=/dev/zero bs=1k >> disk/filler", shell=True, capture_output=True)
            time.sleep(0.1)
        os.remove("disk/filler")
        time.sleep(1)
    else:
        agent.send_signal(signal.SIGSTOP)
        c.fail_disk("disk")
    kill(agent)
    c.remount("disk")
    link.heal()
open("stop", "w").close()
producer.wait(60)
total, agent = int(text_of("numbers.log").split()[-1]), start()
time.sleep(20)
kill(agent, signal.SIGTERM)
status, batches = c.export("ams-1", first, this_window())
need(status == 200, batches)
saved = sorted(row["v"] for batch in batches for row in batch["rows"])
say(total, "rows;", text_of("agent.log").count("No space"), "runs met the full disk")
conclude(wrong + [f"of {total} rows, {len(set(saved))} are saved, and {len(saved) - len(set(saved))} twice"] * (saved != list(range(total))))
