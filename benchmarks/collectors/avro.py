#!/usr/bin/python3
"""avro.py [ROWS_A_SECOND] [SECONDS]: a producer writes records of five fields, one of them nested, to a real Kafka, and an agent on one core reads them.
It prints the rows a second that a live query counted, which leaves out any that were late, and the agent's CPU for each."""
from rig.topics import *

RATE, SECONDS = [int(word) for word in sys.argv[1:3]] + [220_000, 20][len(sys.argv[1:3]):]
FIELDS = "ts TIMESTAMP NOT NULL, target INET, job VARCHAR, rtt_us BIGINT, share DOUBLE"
SCHEMA = {"type": "record", "name": "Ping", "fields": [
    {"name": "ts", "type": {"type": "long", "logicalType": "timestamp-millis"}}, {"name": "target", "type": "string"}, {"name": "job", "type": "string"},
    {"name": "result", "type": ["null", {"type": "record", "name": "Result", "fields": [{"name": "rtt", "type": "long"}]}]}, {"name": "share", "type": "double"}]}
open("Write.java", "w").write(r"""import org.apache.avro.io.*; import org.apache.kafka.clients.producer.*; import org.apache.kafka.common.serialization.*;
void main(String[] a) throws Exception {
  var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", a[0], "batch.size", "262144", "linger.ms", "20"), new ByteArraySerializer(), new ByteArraySerializer());
  var bytes = new ByteArrayOutputStream(); var out = EncoderFactory.get().directBinaryEncoder(bytes, null); var random = new Random(1);
  long rate = Long.parseLong(a[1]), began = System.currentTimeMillis();
  for (long n = 0; ; n++) {
    while (n > (System.currentTimeMillis() - began) * rate / 1000) Thread.sleep(2);
    int k = random.nextInt(1 + random.nextInt(50_000));
    bytes.reset(); bytes.write(new byte[] {0, 0, 0, 0, 1});
    out.writeLong(System.currentTimeMillis()); out.writeString("10.1." + k / 256 + "." + k % 256); out.writeString("job-" + k % 11);
    out.writeIndex(1); out.writeLong(random.nextInt(90_000)); out.writeDouble(random.nextDouble());
    producer.send(new ProducerRecord<>("t", bytes.toByteArray()));
  } }""")
kafka, registry = Kafka(more="num.partitions=4\noffsets.topic.num.partitions=1\noffsets.topic.replication.factor=1"), Registry()
registry.add("t-value", {"schema": json.dumps(SCHEMA)})
c = Cluster({"ams": 3}, f"CREATE STREAM s ({FIELDS}); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;", heap="1g", jit=True).form()
launch([java_home() + "/bin/java", "-Xmx512m", "-cp", HOME + "/build/lib/*", "Write.java", kafka.address, str(RATE)], "producer.log")
need(eventually(lambda: glob.glob("kafka-data/t-3")), "there is no topic")
agent = launch([BRAID, "agent", "--format", "avro", "--registry", registry.url, "--field", "rtt_us=/result/rtt", "--stream", "s", "--columns", FIELDS, "--to", c.urls(),
                "--spool", "spool", "--brokers", kafka.address, "--topic", "t", "--group", "g"], "agent.log", {"BRAID_JAVA_OPTS": "-XX:ActiveProcessorCount=1"})
need(eventually(lambda: "saved" in text_of("agent.log")), "the agent saves nothing: " + text_of("agent.log"))
subprocess.run(["taskset", "-apc", str(max(os.sched_getaffinity(0))), str(agent.pid)], check=True, capture_output=True)
cpu_seconds = lambda: sum(map(int, text_of(f"/proc/{agent.pid}/stat").split()[13:15])) / 100
time.sleep(30)
first, cpu = this_window(), cpu_seconds()
time.sleep(SECONDS)
cpu = cpu_seconds() - cpu
rows = sum(row["n"] for window in c.windows("ams-1", "q", first, first + SECONDS - 1).values() for row in window["rows"])
fine(f"{rows / SECONDS:,.0f} rows a second, and {1e6 * cpu / max(rows, 1):.2f} µs of the agent's CPU for each; {text_of('agent.log').splitlines()[-1]}")
