#!/usr/bin/env python3
"""real-clients.py [otlp] [avro] [gzip] [hops] [sql]: each recipe is taken from the manual, with only its addresses changed, and run with the real client
while the agent and a node are killed. What was acknowledged must be saved once. By default all run.
Its Python needs opentelemetry-sdk, opentelemetry-exporter-otlp-proto-http, confluent-kafka with Avro, SQLAlchemy 2 and psycopg; Debian's needs pyodbc."""
import datetime, re
from rig.pushing import exported
from rig.topics import *

own_network()
sys.path.pop(0)  # A client would take trio.py for the library of that name.
SAMPLES = "CREATE STREAM samples (ts TIMESTAMP NOT NULL, metric VARCHAR, value DOUBLE, host VARCHAR);"
c = Cluster({"ams": 3}, LANTERNET + SAMPLES + "CREATE TABLE owners (id BIGINT, customer VARCHAR, PRIMARY KEY (id));")
for number, node in enumerate(c.site("ams")["nodes"]):
    node["postgres"] = f"127.0.0.{number + 1}:5432"
c.save(), c.form()
os.symlink(HOME + "/bin", "bin"), os.symlink(HOME + "/examples", "examples")
os.environ.update(site=c.urls(), XDG_STATE_HOME=WORK + "/state", BRAID_JAVA_OPTS=TOOL, BRAID_TOKEN=c.braid("token", "--role", "ingest").stdout.strip())


def command(page, words):
    """The manual's indented command that has these words."""
    return need([found for found in re.findall(r"^ {4,}((?:.*\\\n)*.*)", text_of(f"{HOME}/docs/{page}.md"), re.M) if words in found], f"{page} lacks {words}")[0]


def run(line, **environment):
    done = subprocess.run(line, shell=True, capture_output=True, text=True, env={**os.environ, "BRAID_TOKEN": "", **environment})
    return done.stdout if done.returncode == 0 else bug(f"{line} exits with {done.returncode}: {done.stdout} {done.stderr}")


class Agent:
    def __init__(self, line, **more):
        self.start = lambda: setattr(self, "process", launch(["bash", "-c", "exec " + line], "agent.log", {"HOME": WORK}, **more))
        self.start()

    def restart(self):
        kill(self.process), self.start()


def under_faults(step, agent=None):
    """Steps for 40 s. Gives the first window."""
    first, node = this_window(), random.choice(c.nodes)
    restart = agent.restart if agent else lambda: None
    faults = spawn(lambda: [time.sleep(7) or fault() for fault in (restart, lambda: c.kill(node), restart, lambda: c.start(node), restart)])
    while this_window() < first + 40 or faults.is_alive():
        step()
    need(c.ready(*c.nodes), "a node did not return")
    return first - 10


def differences(name, saved, acknowledged, unsure=()):
    saved, acknowledged = collections.Counter(saved), collections.Counter(acknowledged)
    say(f"{name}: {acknowledged.total()} rows were acknowledged, {len(unsure)} more may have been, and {saved.total()} are saved")
    need(acknowledged.total() > 100, name + " sent too little: " + text_of("agent.log")[-2000:])
    lost, extra = acknowledged - saved, saved - acknowledged - collections.Counter(unsure)
    return [f"{name} lost {lost.total()} rows, such as {list(lost)[:2]}, and has {extra.total()} too many, such as {list(extra)[:2]}"] * bool(lost or extra)


def otlp():
    from opentelemetry.exporter.otlp.proto.http.metric_exporter import OTLPMetricExporter
    from opentelemetry.sdk.metrics import MeterProvider
    from opentelemetry.sdk.metrics.export import PeriodicExportingMetricReader
    from opentelemetry.sdk.resources import Resource
    agent, sent = Agent(command("metrics", "--format otlp")), {"SUCCESS": [], "FAILURE": []}
    os.environ.update(OTEL_EXPORTER_OTLP_METRICS_ENDPOINT="http://127.0.0.1:4318/v1/metrics", OTEL_EXPORTER_OTLP_COMPRESSION="gzip",
                      OTEL_EXPORTER_OTLP_HEADERS="Authorization=Bearer%20" + os.environ["BRAID_TOKEN"])

    class Recording(OTLPMetricExporter):
        def export(self, data, **more):
            result = super().export(data, **more)
            sent[result.name] += [(metric.name, point.attributes.get("host.name", "own"), point.value) for resource in data.resource_metrics for scope in resource.scope_metrics
                                  for metric in scope.metrics for point in metric.data.data_points if metric.name != "sizes"]
            return result

    provider = MeterProvider([PeriodicExportingMetricReader(Recording(), 250)], Resource({"host.name": "own"}))
    meter = provider.get_meter("check")
    counter, gauge, histogram = meter.create_counter("packets"), meter.create_gauge("load"), meter.create_histogram("sizes")
    first = under_faults(lambda: (counter.add(1), gauge.set(random.random(), {"host.name": random.choice("abé")}), histogram.record(1), time.sleep(0.02)), agent)
    provider.shutdown(), time.sleep(5), kill(agent.process, signal.SIGTERM)
    return differences("OTLP", [(row["metric"], row["host"], row["value"]) for row in exported(c, first, "samples")], sent["SUCCESS"], sent["FAILURE"])


def avro():
    from confluent_kafka import Producer, schema_registry
    from confluent_kafka.schema_registry.avro import AvroSerializer
    from confluent_kafka.serialization import MessageField, SerializationContext
    kafka, registry, sent = Kafka(more="num.partitions=3\noffsets.topic.num.partitions=1\noffsets.topic.replication.factor=1"), Registry(), []
    registry.add("result", {"schema": json.dumps({"type": "record", "name": "Result", "fields": [{"name": "rtt", "type": "long"}]})})
    schema = schema_registry.Schema(json.dumps({"type": "record", "name": "Ping", "fields": [
        {"name": "ts", "type": {"type": "long", "logicalType": "timestamp-micros"}}, {"name": "target", "type": "string"}, {"name": "result", "type": ["null", "Result"]}]}),
        "AVRO", [schema_registry.SchemaReference("Result", "result", 1)])
    client = schema_registry.SchemaRegistryClient({"url": registry.url})
    serializers = [AvroSerializer(client, schema, conf={"schema.id.serializer": way, "subject.name.strategy": schema_registry.topic_subject_name_strategy})
                   for way in (schema_registry.prefix_schema_id_serializer, schema_registry.header_schema_id_serializer)]
    producers = [Producer({"bootstrap.servers": kafka.address, "compression.type": codec, "enable.idempotence": True, "linger.ms": 50, "log_level": 0})
                 for codec in ("none", "gzip", "snappy", "lz4", "zstd")]
    need(eventually(lambda: producers[0].list_topics("pings", 60).topics["pings"].partitions), "there is no topic")
    agent = Agent(command("kafka", "--format avro").replace("http://registry:8081", registry.url).replace("kafka-1:9092", kafka.address))
    time.sleep(15)

    def produce():
        producer = random.choice(producers)
        for _ in range(20):
            target, rtt, headers = f"10.2.{len(sent) >> 8 & 255}.{len(sent) & 255}", random.choice([None, len(sent) + 1]), []
            record = {"ts": datetime.datetime.now(datetime.UTC), "target": target, "result": rtt and {"rtt": rtt}}
            producer.produce("pings", random.choice(serializers)(record, SerializationContext("pings", MessageField.VALUE, headers)), headers=headers)
            sent.append((target, rtt))
        time.sleep(0.05)

    first = under_faults(produce, agent)
    need(not any(producer.flush(30) for producer in producers), "Kafka lacks records")
    saved = lambda: [(row["target"], row["rtt_us"]) for row in exported(c, first, "measurements") if row["target"].startswith("10.2.")]
    eventually(lambda: len(saved()) >= len(sent), 60, 2), kill(agent.process, signal.SIGTERM), kill(kafka.process)
    return differences("Avro", saved(), sent)


def gzip():
    line, sent = command("http", "gzip < rows.jsonl"), []

    def post():
        rows = [{"ts": now(), "target": "10.3.0.1", "rtt_us": len(sent) + n + 1} for n in range(50)]
        open("rows.jsonl", "w").write(random.choice([json.dumps(rows), "\n".join(map(json.dumps, rows))]))
        tries = lambda: subprocess.run(line.replace("http://127.0.0.1:8001", c.url(random.choice(c.nodes))), shell=True, capture_output=True, text=True).stdout
        for _ in range(random.choice([1, 2])):
            need(eventually(lambda: '"late_windows"' in tries()), "no receipt: " + tries())
        sent.extend(row["rtt_us"] for row in rows)

    first = under_faults(post)
    return differences("gzip", [row["rtt_us"] for row in exported(c, first, "measurements") if row["source"] == "laptop"], sent)


def hops():
    results = [json.loads(line) for line in open(os.environ.get("SHARED", HOME + "/../shared") + "/samples/atlas/not-ping-traceroute.jsonl")]
    packets = lambda result: [(result["dst_addr"], hop["hop"], packet.get("from")) for hop in result["result"] for packet in hop["result"] if "late" not in packet and "dup" not in packet]
    run(command("recipes", "grep 'CREATE STREAM'"))
    c.site("ams")["streams"].append("hops"), c.save()
    run(command("recipes", "site add")), run(command("recipes", "--streams examples/paths.sql"))
    first, sent, line = this_window(), [packet for result in results for packet in packets(result)], command("recipes", "atlas-traceroute")
    open("traceroutes.jsonl", "w").write("\n".join(map(json.dumps, results)))
    run(line, BRAID_TOKEN=os.environ["BRAID_TOKEN"], HOME=WORK), time.sleep(2)
    shown = run(command("recipes", "FROM loss_by_hop"))
    say(shown)
    agent = Agent(line.replace("--speed 60 traceroutes.jsonl", ""), stdin=subprocess.PIPE, bufsize=0)
    for turn in range(4):
        time.sleep(8)
        if turn == 1: c.kill("ams-1")
        for result in results * 10:
            agent.process.stdin.write(json.dumps({**result, "endtime": this_window()}).encode() + b"\n"), sent.extend(packets(result)), time.sleep(0.1)
        # A pipe can't be read again, so the agent is killed once its spool has the rows.
        time.sleep(3), agent.restart()
    agent.process.stdin.close(), agent.process.wait(60), c.start("ams-1"), c.ready("ams-1")
    return (differences("traceroutes", [(row["target"], row["hop"], row["router"]) for row in exported(c, first, "hops")], sent)
            + ["loss_by_hop shows " + shown] * (results[0]["dst_addr"] not in shown))


def sql():
    import sqlalchemy
    token, wrong = c.braid("token", "--role", "read").stdout.strip(), []
    address = lambda client: re.sub(r"ams-(\d)", r"127.0.0.\1", re.search(rf"\| {client} \| `(.*)`", text_of(HOME + "/docs/history.md"))[1]).replace("TOKEN", token)
    c.must("tables/owners/rows", json.dumps([{"id": 7, "customer": "aurora"}]), "PUT")
    engine = sqlalchemy.create_engine(address("SQLAlchemy"), pool_pre_ping=True)
    open("Calls.java", "w").write("""void main(String[] a) throws Exception { try (var c = java.sql.DriverManager.getConnection(a[0])) {
      for (var r = c.getMetaData().getColumns(c.getCatalog(), "public", "owners", "%"); r.next(); ) IO.print(r.getString("COLUMN_NAME") + " ");
      for (var r = c.createStatement().executeQuery("SELECT * FROM owners"); r.next(); ) IO.println(r.getLong(1) + " " + r.getString(2)); } }""")
    BY_ODBC = "import pyodbc, sys; c = pyodbc.connect(sys.argv[1]).cursor(); print(*[r[3] for r in c.columns('owners')], *c.execute('SELECT * FROM owners').fetchone())"
    said = lambda words: subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout.strip()

    def reflected():
        table = sqlalchemy.Table("owners", sqlalchemy.MetaData(), autoload_with=engine)
        with engine.connect() as connection:
            return " ".join(map(str, [*table.columns.keys(), *connection.execute(table.select()).one()]))

    for moment in "before", "after":
        answers = {"SQLAlchemy": reflected(), "pgJDBC": said(java("Calls.java", glob.glob(HOME + "/build/lib/postgresql-*.jar")[0]) + [address("pgJDBC")]),
                   "psqlODBC": said(["/usr/bin/python3", "-c", BY_ODBC, address("psqlODBC")])}
        say(moment, "the kill:", answers)
        wrong += [f"{client} gives {answer} {moment} the kill" for client, answer in answers.items() if answer != "id customer 7 aurora"]
        if moment == "before": c.kill("ams-1"), time.sleep(5)
    c.start("ams-1"), c.ready("ams-1")
    return wrong


open("agent.log", "w").close()
conclude([fault for name in sys.argv[1:] or ["otlp", "avro", "gzip", "hops", "sql"] for fault in globals()[name]()])
