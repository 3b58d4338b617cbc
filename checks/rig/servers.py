"""Braid's neighbours: PostgreSQL, Kafka, nginx, Alertmanager, Java functions, and a link that can be cut."""
import contextlib, glob, http.client, json, os, shutil, signal, socket, subprocess, threading, time

from .script import HOME, WORK, at_end, eventually, launch, need, port, text_of


def java_home():
    homes = [os.environ.get("JAVA_HOME", "")] + glob.glob("/usr/lib/jvm/*")
    return need(next((h for h in homes if os.path.exists(h + "/release") and 'JAVA_VERSION="25' in text_of(h + "/release")), None), "no JDK 25")


def java(main, classpath):
    return [java_home() + "/bin/java", "-Xmx512m", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1", "-cp", classpath, main]


def functions(name, source):
    """Compiles a class of Java functions, for the nodes that start from now on."""
    open(name + ".java", "w").write("import dev.braid.operators.plan.UserFunction;\n" + source)
    subprocess.run([java_home() + "/bin/javac", "-cp", HOME + "/build/lib/*", name + ".java"], check=True)
    subprocess.run([java_home() + "/bin/jar", "cf", "functions.jar", *glob.glob(name + ".class") + glob.glob(name + "$*.class")], check=True)
    os.environ["BRAID_CLASSPATH"] = os.path.abspath("functions.jar")


def children(process):
    """The ids of the processes that a node has started for Java functions."""
    found = []
    for path in glob.glob(f"/proc/{process.pid}/task/*/children"):
        with contextlib.suppress(OSError):
            found += map(int, text_of(path).split())
    return found


class Postgres:
    def __init__(self, name="pg"):
        self.bin = need(sorted(glob.glob("/usr/lib/postgresql/*/bin")), "PostgreSQL is not installed")[-1]
        self.user = {"user": "nobody"} if os.getuid() == 0 else {}
        self.port, self.name = port(), name
        self.data = self.directory(name)
        subprocess.run([self.bin + "/initdb", "-D", self.data, "-U", "braid", "-A", "trust", "-E", "UTF8", "--no-sync"],
                       check=True, capture_output=True, **self.user)
        self.url = f"jdbc:postgresql://127.0.0.1:{self.port}/postgres?user=braid"
        self.start()

    def directory(self, name):
        os.mkdir(name, 0o700)
        if self.user:
            shutil.chown(name, "nobody")
        return os.path.abspath(name)

    def start(self):
        self.process = launch([self.bin + "/postgres", "-D", self.data, "-p", str(self.port), "-k", "", "-h", "127.0.0.1"],
                             self.name + ".log", **self.user)
        need(eventually(lambda: self.sql("SELECT 1")), "PostgreSQL did not start")
        at_end.append(self.stop)

    def stop(self):
        """An immediate shutdown, which also ends the server's children."""
        if self.process.poll() is None:
            self.process.send_signal(signal.SIGQUIT)
            self.process.wait()

    def sql(self, text):
        return subprocess.run([self.bin + "/psql", "-h", "127.0.0.1", "-p", str(self.port), "-U", "braid", "-AtXq", "-d", "postgres", "-c", text],
                              capture_output=True, text=True).stdout.splitlines()

    def windows(self, query):
        return [int(w) for w in self.sql(f"SELECT window_number FROM braid_windows WHERE query = '{query}' ORDER BY 1")]


DUMP = """
import java.time.Duration; import java.util.*; import org.apache.kafka.clients.consumer.*; import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;
public class Dump { public static void main(String[] a) {
  try (var c = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", a[0], "isolation.level", "read_committed"),
       new StringDeserializer(), new StringDeserializer())) {
    var p = new TopicPartition(a[1], 0); c.assign(List.of(p)); c.seekToBeginning(List.of(p));
    long end = c.endOffsets(List.of(p)).get(p);
    while (c.position(p) < end) for (var r : c.poll(Duration.ofMillis(200))) System.out.println(r.key() + "\\t" + r.value());
  } } }
"""


class Kafka:
    """One broker, of the version that the sink's own tests use. Maven fetches its jars, unless KAFKA_LIB names a folder of them."""

    def __init__(self, host="127.0.0.1", more=""):
        self.lib = os.environ.get("KAFKA_LIB") or self.fetch()
        self.port, controller = port(), port()
        self.address = f"{host}:{self.port}"
        open("broker.properties", "w").write(f"""process.roles=broker,controller
node.id=1
listeners=PLAINTEXT://127.0.0.1:{self.port},CONTROLLER://127.0.0.1:{controller}
advertised.listeners=PLAINTEXT://127.0.0.1:{self.port}
controller.quorum.voters=1@127.0.0.1:{controller}
controller.listener.names=CONTROLLER
log.dirs=kafka-data
log.cleaner.dedupe.buffer.size=4194304
transaction.state.log.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
{more}""")
        subprocess.run(java("kafka.tools.StorageTool", self.lib + "/*") + ["format", "--cluster-id=5L6g3nShT-eMCtK--X86sw", "-c", "broker.properties"],
                       check=True, capture_output=True)
        open("Dump.java", "w").write(DUMP)
        subprocess.run([java_home() + "/bin/javac", "-cp", self.lib + "/*", "Dump.java"], check=True, capture_output=True)
        self.start()

    def fetch(self):
        version = text_of(HOME + "/modules/sink/pom.xml").split("<kafka.version>")[1].split("<")[0]
        open("pom.xml", "w").write("<project><modelVersion>4.0.0</modelVersion><groupId>x</groupId><artifactId>x</artifactId><version>1</version>"
                                   "<dependencies><dependency><groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId>"
                                   f"<version>{version}</version></dependency></dependencies></project>")
        subprocess.run(["mvn", "-q", "-B", "dependency:copy-dependencies", "-DoutputDirectory=kafka-lib"], capture_output=True,
                       env={**os.environ, "JAVA_HOME": java_home()})
        need(glob.glob("kafka-lib/kafka_*.jar"), "Maven did not fetch Kafka's jars")
        return os.path.abspath("kafka-lib")

    def start(self):
        self.process = launch(java("kafka.Kafka", self.lib + "/*") + ["broker.properties"], "kafka.log")

    def records(self, topic):
        """The committed records, as (key, value)."""
        done = subprocess.run(java("Dump", self.lib + "/*:.") + [f"127.0.0.1:{self.port}", topic], capture_output=True, text=True)
        return [line.split("\t", 1) for line in done.stdout.split("\n") if line]

    def windows(self, topic):
        return [int(key.split("/")[1]) for key, _ in self.records(topic)]


def faults_of(windows):
    """The places where a list of windows doesn't go on with the next."""
    return [(a, b) for a, b in zip(windows, windows[1:]) if b != a + 1]


def nginx(upstreams):
    """nginx with the block of docs/http.md, less TLS. Returns its address, with the path prefix."""
    front = port()
    block = text_of(HOME + "/docs/http.md").split("```nginx")[1].split("```")[0].replace("https://braid", "http://braid")
    block = block.replace("server ams-1:8001; server ams-2:8001; server ams-3:8001;", "".join(f"server 127.0.0.1:{p};" for p in upstreams))
    block = block.replace("# listen, and the certificate, as usual", f"listen 127.0.0.1:{front};")
    temps = "".join(f"{kind}_temp_path {WORK}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    open("nginx.conf", "w").write(f"daemon off; pid {WORK}/nginx.pid; error_log stderr; events {{}} http {{ access_log off; {temps} {block} }}")
    program = need(shutil.which("nginx") or shutil.which("/usr/sbin/nginx"), "nginx is not installed")
    launch([program, "-e", "stderr", "-c", WORK + "/nginx.conf"], "nginx.log")
    time.sleep(1)
    return f"http://127.0.0.1:{front}/braid"


def alertmanager():
    """Starts one, and returns its address and a function that lists the alerts that fire."""
    number = port()
    open("alertmanager.yml", "w").write("route: {receiver: nobody}\nreceivers: [{name: nobody}]\n")
    program = need(shutil.which("prometheus-alertmanager") or shutil.which("alertmanager"), "Alertmanager is not installed")
    launch([program, "--config.file=alertmanager.yml", "--storage.path=alertmanager", f"--web.listen-address=127.0.0.1:{number}",
           "--cluster.listen-address="], "alertmanager.log")

    def firing():
        connection = http.client.HTTPConnection("127.0.0.1", number, timeout=20)
        connection.request("GET", "/api/v2/alerts")
        return json.load(connection.getresponse())

    return f"http://127.0.0.1:{number}", firing


class Link:
    """Forwards a port of its own to each of some others, with a delay each way, until it is cut."""

    def __init__(self, targets, delay=0.0):
        self.up, self.open, self.urls, self.delay = True, [], [], delay
        for target in targets:
            number = port()
            self.urls.append(f"http://127.0.0.1:{number}")
            threading.Thread(target=self.accept, args=(socket.create_server(("127.0.0.1", number), backlog=200), target), daemon=True).start()

    def accept(self, server, target):
        while True:
            near = server.accept()[0]
            try:
                if not self.up:
                    raise OSError()
                far = socket.create_connection(("127.0.0.1", target))
            except OSError:
                near.close()
                continue
            self.open += [near, far]
            for a, b in (near, far), (far, near):
                a.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=(a, b), daemon=True).start()

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(self.delay)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def cut(self):
        self.up = False
        while self.open:
            with contextlib.suppress(OSError):
                self.open.pop().shutdown(socket.SHUT_RDWR)

    def heal(self):
        self.up = True
