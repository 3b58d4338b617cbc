#!/usr/bin/env python3
"""Kafka has two brokers. The one that holds the sink's topic loses power, and with it the last ten seconds of its logs, which Kafka
doesn't sync. The loss is made by copying its directory while it is frozen, and starting it from that copy after a kill.
--control has the same freeze, kill and restart, on the directory as it was."""
from rig import *

kafka = Kafka()
run = lambda main, *words: subprocess.run(java(main, kafka.lib + "/*:.") + list(words), check=True, capture_output=True)
open("Topics.java", "w").write("""import java.util.*; import org.apache.kafka.clients.admin.*;
public class Topics { public static void main(String[] a) throws Exception {
  try (var admin = Admin.create(Map.<String, Object>of("bootstrap.servers", a[0]))) {
    while (admin.describeCluster().nodes().get().size() < 2) Thread.sleep(200);
    admin.createTopics(List.of(new NewTopic("t", Map.of(0, List.of(2))),
        new NewTopic("__transaction_state", Map.of(0, List.of(1))).configs(Map.of("cleanup.policy", "compact")))).all().get();
  } } }""")
subprocess.run([java_home() + "/bin/javac", "-cp", kafka.lib + "/*", "Topics.java"], check=True, capture_output=True)
shared = [line for line in text_of("broker.properties").splitlines() if line.startswith(("controller.", "transaction.", "log.cleaner"))]
open("second.properties", "w").write("\n".join(
    ["process.roles=broker", "node.id=2", f"listeners=PLAINTEXT://127.0.0.1:{port()}", "log.dirs=second", *shared]))
run("kafka.tools.StorageTool", "format", "--cluster-id=5L6g3nShT-eMCtK--X86sw", "-c", "second.properties")
start = lambda: launch(java("kafka.Kafka", kafka.lib + "/*") + ["second.properties"], "second.log")
broker = start()
run("Topics", kafka.address)
cluster = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;", jit=True, patience=10).form()
sink = tool("sink.log", "sink", "q", "--nodes", cluster.urls(), "--brokers", kafka.address, "--topic", "t")
need(eventually(lambda: "Delivering" in text_of("sink.log"), 90), "nothing was delivered")
time.sleep(5)
os.killpg(broker.pid, signal.SIGSTOP)
subprocess.run("cp -a second copy".split(), check=True)
os.killpg(broker.pid, signal.SIGCONT)
time.sleep(10)
kill(broker)
killed = int(time.time())
if not CONTROL:
    shutil.rmtree("second")
    os.rename("copy", "second")
start()
say("the broker was killed at", killed)
time.sleep(20)
eventually(lambda: sink.poll() is not None or max(kafka.windows("t"), default=0) > killed + 5, 90)
print(*(line[:260] for line in text_of("sink.log").splitlines()[-12:]), sep="\n")
windows = kafka.windows("t")
need(sink.poll() is None and windows and windows[-1] > killed, "the sink did not go on")
verdict(1 if faults_of(windows) else 0, f"gaps or repeats in the topic: {faults_of(windows)}")
