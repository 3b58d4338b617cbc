"""Sites that each have one stream, and one agent as their only source, steady senders for them, and a count of what the held windows lack."""
import http.server
from rig.pushing import *

SAMPLES = "ts TIMESTAMP NOT NULL, metric VARCHAR, value DOUBLE"
AGENT = os.environ.get("AGENT_HOME", HOME) + "/bin/braid"


def site(*streams):
    return Cluster({s: {"nodes": 3 if len(streams) == 1 else 1, "streams": [s]} for s in streams}, "".join(f"""CREATE STREAM {s} (ts TIMESTAMP NOT NULL, metric VARCHAR, "value" DOUBLE);
        CREATE QUERY q_{s} AS SELECT COUNT(*) AS n FROM {s} WHERE metric = 'm';""" for s in streams)).form()


class Agent:
    def __init__(self, c, stream, *options, **more):
        self.c, self.stream, self.more = c, stream, more
        self.words = [AGENT, "agent", "--to", c.urls(c.at[stream]), "--site", stream, "--spool", "spool-" + stream, "--source", stream, "--stream", stream, "--columns", SAMPLES, *options]
        self.console = Console(c, stream + "-1", "q_" + stream)
        self.start()

    def start(self):
        self.process = launch(self.words, self.stream + ".log", {"BRAID_JAVA_OPTS": TOOL}, **self.more)

    def signal(self, which):
        os.killpg(self.process.pid, which)

    def counts(self, first, last):
        """Each window's count, or None if it says that a source is missing."""
        return [None if w["missing_sources"] else sum(row["n"] for row in w["rows"]) for w in self.console.windows if first <= w["window"] <= last]

    def is_steady(self):
        counts = self.counts(this_window() - 6, this_window())
        return len(counts) >= 5 and all(counts)

    def short(self, first, last, usual):
        counts = self.counts(first, last)
        say(self.stream, "counts:", counts, "\n   ", text_of(self.stream + ".log").splitlines()[-1:])
        return [n for n in counts if n is not None and n < usual / 2]


class Pushed(Agent):
    post = Listening.post

    def __init__(self, c, stream):
        self.token, self.port = c.token, port()
        self.url = f"http://127.0.0.1:{self.port}/api/v1/write"
        super().__init__(c, stream, "--format", "prometheus", "--listen", f"127.0.0.1:{self.port}")

    def listens(self):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def sender(self, order, name="a", count=10, period=0.25):
        """Takes a sample of each series in each period, and sends all that it has, in that order. It repeats a request until it is answered."""
        taken = collections.deque()
        in_background(lambda: taken.append([(str(k), now()) for k in range(count)]), period)

        def send():
            samples = [sample for _ in range(len(taken)) for sample in taken.popleft()]
            body = snappy(b"".join(series({"__name__": "m", "k": name + k}, millis, 1) for k, millis in sorted(samples, key=order))) if samples else None
            while body and self.post(body) != 204:
                time.sleep(0.2)
        in_background(send, 0.02)

    def prometheus(self, page, queue="batch_send_deadline: 250ms"):
        """Real Prometheus, which scrapes that page every 500 ms."""
        class Exporter(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_response(200), self.send_header("Content-Type", "text/plain; version=0.0.4"), self.end_headers()
                self.wfile.write(page().encode())

            def log_message(self, *_):
                pass

        exporter = http.server.ThreadingHTTPServer(("127.0.0.1", port()), Exporter)
        spawn(exporter.serve_forever)
        open(self.stream + ".yml", "w").write(f"""scrape_configs:
  - {{job_name: a, scrape_interval: 500ms, static_configs: [{{targets: ["127.0.0.1:{exporter.server_address[1]}"]}}]}}
remote_write:
  - {{url: "{self.url}", authorization: {{credentials: "{self.token}"}}, queue_config: {{{queue}}}}}
""")
        launch(["prometheus", f"--config.file={self.stream}.yml", f"--storage.tsdb.path={self.stream}-tsdb", f"--web.listen-address=127.0.0.1:{port()}"],
               self.stream + "-prometheus.log", {"GOMAXPROCS": "2"})


def stall(agents, seconds=20):
    """Pauses the agents, unless this is the control, and gives the first and last window of that time once all have come."""
    need(eventually(lambda: all(each.is_steady() for each in agents), 70), "the rows never flowed steadily")
    first = this_window()
    for each in [] if CONTROL else agents:
        each.signal(signal.SIGSTOP)
    time.sleep(seconds)
    say("windows held:", [this_window() - each.console.last() for each in agents])
    for each in agents:
        each.signal(signal.SIGCONT)
    last = this_window()
    need(eventually(lambda: all(each.console.last() >= last + 8 for each in agents), 60), "the windows never came")
    return first + 1, last + 6
