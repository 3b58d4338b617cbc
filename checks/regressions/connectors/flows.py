"""One topic with steady records, which a site's only source reads. AGENT_HOME names another checkout for the agent."""
import contextlib, queue
from rig.far_topics import *


def pump(link, source, sink):
    """Delays each byte once, however many are on their way."""
    waiting = queue.Queue()

    def deliver():
        with contextlib.suppress(OSError):
            while (part := waiting.get())[1]:
                time.sleep(max(0, part[0] - time.time()))
                sink.sendall(part[1])
            sink.shutdown(socket.SHUT_RDWR)
    spawn(deliver)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            waiting.put((time.time() + link.delay, data))
    waiting.put((0, b""))


Link.pump = pump


class Flow(FarTopic):
    def __init__(self, partitions=1):
        super().__init__(partitions, sql=f"CREATE STREAM s ({COLUMNS}); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s WHERE v >= 0;")
        self.console = Console(self.cluster, "ams-1", "q")
        launch([os.environ.get("AGENT_HOME", HOME) + "/bin/braid", "agent", "--format", "jsonl", "--stream", "s", "--columns", COLUMNS, "--to", self.cluster.urls(),
                "--source", "a", "--spool", "spool", "--brokers", self.far_address, "--topic", "t", "--group", "g"], "agent.log", {"BRAID_JAVA_OPTS": TOOL})
        self.producer = Producer(self.kafka)
        self.producer.flow()
        need(eventually(lambda: len(self.console.windows) > 3 and all(map(count, self.console.windows[-3:])), 90), "the rows never flowed")

    def watch(self, seconds):
        """The windows of the next seconds, as (milliseconds after their end, rows, missing sources)."""
        first = this_window() + 1
        last = first + seconds - 1
        need(eventually(lambda: self.console.last() >= last, seconds + 120), "the windows never came")
        found = [(w["got"] - 1000 * (w["window"] + 1), count(w), w["missing_sources"]) for w in self.console.windows if first <= w["window"] <= last]
        say(found, text_of("agent.log").splitlines()[-1][:200])
        return found

    def backfill(self, partition, records, millis_apart):
        """Records that keep the timestamps of the past, as a mirror's or a reconnected producer's do."""
        open("Backfill.java", "w").write(BACKFILL)
        spawn(subprocess.run, java("Backfill.java", self.kafka.lib + "/*") + [self.kafka.address, str(partition), str(records), str(millis_apart)])


BACKFILL = r"""import org.apache.kafka.clients.producer.*; import org.apache.kafka.common.serialization.*;
void main(String[] a) throws Exception {
  try (var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", a[0]), new StringSerializer(), new StringSerializer())) {
    long end = System.currentTimeMillis() - 60_000;
    for (long n = Long.parseLong(a[2]); n > 0; n--)
      producer.send(new ProducerRecord<>("t", Integer.valueOf(a[1]), end - n * Long.parseLong(a[3]), null, "{\"v\":-1}"));
  } }"""


def count(window):
    return sum(row["n"] for row in window["rows"])
