"""A cluster of real nodes: its file, its processes, and the requests and commands that reach it."""
import http.client, json, os, random, re, socket, threading, time

from .clients import Watch, server_events
from .faults import Faults
from .script import HOME, WORK, at_end, braid, eventually, launch, need, now, port, say, spawn, text_of

PLACES = {"ams": ("europe", [52, 5]), "fra": ("europe", [50, 9]), "nyc": ("america", [41, -74]),
          "chi": ("america", [42, -88]), "tyo": ("asia", [36, 140]), "bom": ("asia", [19, 73]),
          "los": ("africa", [6, 3]), "lon": ("europe", [51, 0])}
LANTERNET = text_of(HOME + "/examples/lanternet.sql")
NUMBERS = "CREATE STREAM measurements (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, x BIGINT);\n"
TOTALS = "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR);\nCREATE QUERY q AS SELECT COUNT(*) AS n, SUM(v) AS total FROM s;\n"
ROOM_FOR_SHARDS = " -Xmx1200m -XX:ActiveProcessorCount=4"
ALWAYS_SHARDED = bool(os.environ.get("SHARDED"))


class Cluster(Faults):
    """`sites` maps a name to its number of nodes, or to a dict of `nodes` and further keys of the cluster file.

    A site has consoles, and ingests `streams`, which are all of the script's by default. Sites lie close together in one region, unless
    `places` has them. Nodes start without the optimizing compiler, unless `jit`. A call waits for `patience` seconds."""

    by_group = is_sharded = False

    def __init__(self, sites, sql, streams=None, places={}, heap="384m", jit=False, patience=30, **settings):
        self.home, self.homes, self.environment, self.places, self.patience = HOME, {}, {}, places, patience
        self.java = f"-Xmx{heap} -XX:ActiveProcessorCount=2" + " -XX:TieredStopAtLevel=1" * (not jit)
        self.streams = streams or re.findall(r"CREATE STREAM (\w+)", sql)
        self.has_pings = sql.startswith(LANTERNET)
        self.nodes, self.at, self.ports, self.peers, self.processes = [], {}, {}, {}, {}
        self.seen, self.ends, self.statuses, self.receipts, self.quiet = {}, {}, {}, [], set()
        self.file = {"secret_file": "cluster.key", "sql": ["q.sql"], **settings, "sites": []}
        for name, site in sites.items():
            self.add_site(name, **(site if isinstance(site, dict) else {"nodes": site}))
        with open(os.open("cluster.key", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
            file.write(self.braid("keygen").stdout)
        open("q.sql", "w").write(sql)
        self.save()
        made = self.braid("token", "--role", "admin")
        self.token = os.environ["BRAID_TOKEN"] = need(made.stdout.strip(), "no token: " + made.stderr)
        at_end.append(self.stop)

    def site(self, name):
        return next(site for site in self.file["sites"] if site["name"] == name)

    def names(self, site):
        return [node["name"] for node in self.site(site)["nodes"]]

    def add_site(self, name, nodes=3, **more):
        region, location = self.places.get(name, ("europe", [50, 4 + len(self.file["sites"])]))
        self.file["sites"].append({"name": name, "region": region, "location": location, "streams": list(self.streams),
                                   "consoles": True, "nodes": [], **more})
        for k in range(nodes):
            self.add_node(name, f"{name}-{k + 1}")

    def add_node(self, site, name):
        self.site(site)["nodes"].append({"name": name, **self.new_address(name)})
        self.at[site] = self.names(site)
        self.nodes = [*self.nodes, name]

    def new_address(self, node):
        self.ports[node], self.peers[node] = port(), port()
        return {"peer": f"127.0.0.1:{self.peers[node]}", "http": f"127.0.0.1:{self.ports[node]}"}

    def save(self):
        json.dump(self.file, open("cluster.yaml", "w"))

    def data(self, node):
        return f"{WORK}/{node}/data"

    def start(self, *nodes, **environment):
        for node in nodes:
            self.processes[node] = launch(
                [self.homes.get(node, self.home) + "/bin/braid", "node", "--cluster", "cluster.yaml", "--name", node, "--data", self.data(node)],
                node + ".log", {"BRAID_JAVA_OPTS": self.java + ROOM_FOR_SHARDS * ALWAYS_SHARDED, **self.environment.get(node, {}), **environment},
                group=self.ports[node] if os.getuid() == 0 and self.by_group else None)

    def form(self, *nodes):
        nodes = nodes or self.nodes
        self.start(*nodes)
        need(self.ready(*nodes, seconds=240), "the cluster did not form")
        say("ready:", *nodes)
        if ALWAYS_SHARDED and not self.is_sharded:
            self.flood_until_sharded()
            time.sleep(45)  # Until the shards have their buckets.
        return self

    def flood_until_sharded(self):
        """Sends the same few empty batches until every site's trios have divided. The machine needs three cores for each node."""
        began = now()

        def flood(site, node, part, done):
            bodies = [json.dumps({"source": f"flood-{part}-{n}", "site": site, "from": began, "until": began + 1, "last": True, "rows": []}) for n in range(100)]
            head = f"POST /v1/streams/{self.site(site)['streams'][0]}/batches HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {self.token}\r\n"
            requests = "".join(f"{head}Content-Length: {len(body)}\r\n\r\n{body}" for body in bodies).encode()
            with socket.create_connection(("127.0.0.1", self.ports[node])) as connection:
                while not done.wait(0.02):
                    connection.sendall(requests)
                    answers = b""
                    while answers.count(b"HTTP/1.1 ") < len(bodies):
                        answers += need(connection.recv(1 << 20), "a node hung up on the flood")

        trios = lambda: {trio["site"]: trio for trio in self.api("trios")[1]["trios"] if trio["site"] in self.at}
        for site, trio in trios().items():
            done = threading.Event()
            threads = [spawn(flood, site, node, part, done) for part, node in enumerate(2 * trio["members"])]
            need(eventually(lambda: "next" in trios()[site], 120, 0.5), site + " got no shards")
            done.set()
            for thread in threads:
                thread.join(20)
            say("sharded:", site)
        self.is_sharded = True

    def run(self, scenario):
        return scenario(self.form())

    def stop(self):
        self.kill(*self.processes)

    def ready(self, *nodes, seconds=120):
        return eventually(lambda: all(self.call(node, "/ready")[0] == 200 for node in nodes), seconds)

    def exited(self):
        return {node: process.returncode for node, process in list(self.processes.items()) if process.poll() is not None}

    def log(self, node):
        return text_of(node + ".log")

    def logged(self, text):
        return [f"{node}: {line}" for node in self.nodes for line in self.log(node).splitlines() if text in line]

    def braid(self, *words, text=None, timeout=120):
        return braid(*words, text=text, home=self.home, timeout=timeout)

    def command(self, *words, **more):
        """As `braid`, and prints what the command says."""
        done = self.braid(*words, **more)
        say("braid", *words, "exits", done.returncode, "\n    " + (done.stdout + done.stderr).strip()[:1800].replace("\n", "\n    "))
        return done

    def url(self, node):
        return f"http://127.0.0.1:{self.ports[node]}"

    def urls(self, nodes=None):
        return ",".join(map(self.url, nodes or self.nodes))

    def request(self, node, path, body=None, timeout=5, method=None, headers={}, token=None):
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=timeout)
        connection.request(method or ("GET" if body is None else "POST"), path, json.dumps(body) if isinstance(body, dict) else body,
                           {"Authorization": "Bearer " + (token or self.token), **headers})
        return connection.getresponse()

    def call(self, node, path, body=None, timeout=None, method=None, headers={}, token=None):
        """The status and the reply, or 0 if there is none."""
        try:
            reply = self.request(node, path, body, timeout or self.patience, method, headers, token)
            text = reply.read().decode()
            return reply.status, json.loads(text) if reply.getheader("Content-Type", "").startswith("application/json") else text
        except (OSError, http.client.HTTPException):
            return 0, ""

    def api(self, path, body=None, method=None, seconds=60, at=None):
        """Asks the node or nodes `at`, or any that run, until the answer is final."""
        end = time.time() + seconds
        while True:
            node = at if isinstance(at, str) else random.choice(at or list(self.processes))
            status, reply = self.call(node, "/v1/" + path, body, 40, method)
            if status not in (0, 429, 503) or time.time() > end:
                return status, reply
            time.sleep(0.5)

    def must(self, path, body=None, method=None):
        status, reply = self.api(path, body, method, at=next(iter(self.processes)))
        need(status == 200, f"{path} got {status} {reply}")
        return reply

    def problems(self, at=None):
        status, page = self.api("status", seconds=10, at=at)
        return [(p["code"], p["problem"]) for p in page["problems"]] if status == 200 else [(status, page)]

    def status(self, node=None):
        status, page = self.call(node or next(iter(self.processes)), "/v1/status", timeout=8)
        return page if status == 200 else {}

    def placer(self, node=None):
        page = self.status(node)
        return page.get("from_placer") and page["placer"]

    def warnings(self, node):
        status, text = self.call(node, "/metrics")
        lines = [line for line in text.splitlines() if line.startswith("braid_warning{")] if status == 200 else []
        return sorted({line.split('"')[1] for line in lines if float(line.split()[-1]) > 0})

    def post(self, node, batch, stream="s", **more):
        return self.call(node, f"/v1/streams/{stream}/batches", batch, **more)

    def send(self, nodes, batch, seconds=30, **more):
        """Goes round the nodes until the answer is final."""
        end, turn = time.time() + seconds, 0
        while True:
            status, reply = self.post(nodes[turn % len(nodes)], batch, **more)
            if status not in (0, 429, 503) or time.time() > end:
                return status, reply
            turn += 1
            time.sleep(0.1)

    def export(self, node, first, last, stream="s", timeout=30):
        status, text = self.call(node, f"/v1/streams/{stream}/batches?from={first}&to={last}", timeout=timeout)
        return status, [json.loads(line) for line in text.split("\n") if line] if status == 200 else text

    def await_expiry(self, site, stream, last):
        """Waits until no member of the site's trio has the input up to a window."""
        def gone(node):
            status, reply = self.call(node, f"/v1/streams/{stream}/batches?from={last}&to={last}")
            return status == 410 and reply["oldest_window"] > last
        need(eventually(lambda: all(map(gone, self.at[site][:3])), 300), "the input never expired")

    def windows_in_time(self, node, query, first, last, seconds=30, **parsing):
        """The events of those windows that come in so many seconds, by number."""
        found, end = {}, time.time() + seconds
        while time.time() < end and last not in found:
            try:
                with self.request(node, f"/v1/queries/{query}/windows?from={max(found, default=first - 1) + 1}", timeout=6) as reply:
                    for kind, event in server_events(reply, **parsing):
                        if kind == "window":
                            found[event["window"]] = event
                        if last in found or time.time() > end:
                            return found
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(0.5)
        return found

    def windows(self, node, query, first, last, seconds=60, **parsing):
        """As above, but all must come."""
        found = self.windows_in_time(node, query, first, last, seconds, **parsing)
        need(last in found, f"window {last} of {query} did not come")
        return found

    def usual_row(self):
        if self.has_pings:
            return {"target": f"10.0.{random.randrange(8)}.1", "rtt_us": random.randrange(1000, 90000)}
        return {"k": random.randrange(8), "x": random.randrange(1000)}

    def probe(self, site, rows=3, stream="measurements", make_row=None):
        """A source that keeps the rules: it covers all time, and offers a batch to a second node within 500 ms."""
        source = f"{site}-{stream}-{random.randrange(10**6)}"
        make_row = make_row or self.usual_row

        def loop():
            until, turn = now() - 1, 0
            while site not in self.quiet:
                begin, until = until, min(max(now(), until + 1), until + 200_000)
                batch = {"source": source, "from": begin, "until": until,
                         "rows": [{"ts": random.randrange(begin, until), **make_row()} for _ in range(rows)]}
                answered = threading.Event()

                def offer(node, batch, answered):
                    status, reply = self.call(node, f"/v1/streams/{stream}/batches", batch, 4, headers={"Braid-Failover-Ms": "500"})
                    if status not in (0, 429, 503) and not answered.is_set():
                        answered.set()
                        self.receipts.append((site, batch, status, reply))

                while True:
                    spawn(offer, self.at[site][turn % len(self.at[site])], batch, answered)
                    if answered.wait(0.2):
                        break
                    turn += 1
                time.sleep(0.2)

        spawn(loop)

    def watch(self, node, query, first=None):
        console = Watch(self, node, query, first)
        self.seen[node, query] = console.windows
        return console

    def behind(self, most=3):
        """The consoles at running nodes whose newest window is older than this many seconds, and how old it is."""
        ages = {key: now() // 1000 - w[-1]["window"] if w else 10**6 for key, w in self.seen.items() if key[0] in self.processes}
        return {key: age for key, age in ages.items() if age > most}

    def flowing(self, seconds=60):
        return eventually(lambda: not self.behind(), seconds)
