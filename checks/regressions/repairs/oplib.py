"""Real nodes on loopback ports, plain probes and consoles. Run scripts that use it from a checkout's root."""
import atexit, collections, http.client, json, os, random, shutil, signal, subprocess, sys, tempfile, threading, time

CONTROL = "--control" in sys.argv
HOME = os.getcwd()


def now():
    return int(time.time() * 1000)


def say(*words):
    print(time.strftime("%T"), *words, flush=True)


def eventually(condition, seconds=90):
    end = time.time() + seconds
    while time.time() < end:
        if result := condition():
            return result
        time.sleep(0.25)


def spawn(job, *arguments):
    thread = threading.Thread(target=job, args=arguments, daemon=True)
    thread.start()
    return thread


def verdict(code, text):
    for c in Cluster.all:
        c.stop()
        if not os.environ.get("KEEP"):
            shutil.rmtree(c.dir, ignore_errors=True)
    print(["OK: ", "BUG: ", "SAYS NOTHING: "][code] + text, flush=True)
    os._exit(code)


def need(fact, what):
    if not fact:
        verdict(2, what)
    return fact


def _crashed(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    verdict(2, "the script failed: " + repr(error))


sys.excepthook = _crashed
signal.signal(signal.SIGTERM, lambda *_: verdict(2, "stopped"))


class Cluster:
    """`sites` maps a name to dict(nodes=N, region=, streams=, consoles=)."""
    all = []

    def __init__(self, sites, sql, port, home=HOME, **settings):
        Cluster.all.append(self)
        self.home, self.dir, self.port = home, tempfile.mkdtemp(prefix="braid-op-"), int(os.environ.get("FIRST_PORT", port))
        self.processes, self.ports, self.sites, self.settings, self.heap = {}, {}, [], settings, "384m"
        self.release, self.env = {}, {}
        say("working in", self.dir)
        for name, site in sites.items():
            self.add_site(name, **site)
        with open(os.open(self.path("cluster.key"), os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
            file.write(self.braid("keygen").stdout)
        self.write("q.sql", sql)
        self.save()
        self.token = self.braid("token", "--cluster", "cluster.yaml", "--role", "admin").stdout.strip()

    def path(self, *name):
        return os.path.join(self.dir, *name)

    def write(self, name, text):
        with open(self.path(name), "w") as file:
            file.write(text)

    def site(self, name):
        return next(s for s in self.sites if s["name"] == name)

    def add_site(self, name, nodes=3, region="europe", streams=("m",), consoles=True, **more):
        self.sites.append({"name": name, "region": region, "location": [50, 4 + len(self.sites)], "streams": list(streams),
                           "consoles": consoles, "nodes": [], **more})
        for k in range(nodes):
            self.add_node(name, f"{name}-{k + 1}")

    def add_node(self, site, name):
        port = self.ports[name] = self.port + 2 * len(self.ports)
        self.site(site)["nodes"].append({"name": name, "peer": f"127.0.0.1:{port + 1}", "http": f"127.0.0.1:{port}"})

    def save(self):
        self.write("cluster.yaml", json.dumps({"secret_file": "cluster.key", "sql": ["q.sql"], **self.settings, "sites": self.sites}))

    def braid(self, *words, text=None, timeout=120):
        try:
            return subprocess.run([self.home + "/bin/braid", *words], capture_output=True, text=True, input=text, cwd=self.dir, timeout=timeout,
                                  env={**os.environ, "BRAID_JAVA_OPTS": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmx256m"})
        except subprocess.TimeoutExpired as e:
            return subprocess.CompletedProcess(words, 124, (e.stdout or b"").decode(), "timed out")

    def run(self, *words, text=None, timeout=120):
        done = self.braid(*words, text=text, timeout=timeout)
        say("$ braid", *words, "->", done.returncode, "\n    " + (done.stdout + done.stderr).strip()[:1800].replace("\n", "\n    "))
        return done

    def start(self, *nodes, data=None):
        for node in nodes:
            self.processes[node] = subprocess.Popen(
                [self.release.get(node, self.home) + "/bin/braid", "node", "--cluster", "cluster.yaml", "--name", node, "--data", data or node], cwd=self.dir,
                env={**os.environ, **self.env.get(node, {}), "BRAID_JAVA_OPTS": f"-Xmx{self.heap} -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"},
                stdout=open(self.path(node + ".log"), "a"), stderr=subprocess.STDOUT)

    def form(self, *nodes):
        nodes = nodes or list(self.ports)
        self.start(*nodes)
        need(self.ready(*nodes, seconds=240), "the cluster did not form")
        say("ready:", *nodes)
        return self

    def kill(self, *nodes):
        for node in nodes:
            self.processes[node].kill()
        for node in nodes:
            self.processes.pop(node).wait()

    def stop(self):
        self.kill(*list(self.processes))

    def wipe(self, *nodes):
        for node in nodes:
            shutil.rmtree(self.path(node), ignore_errors=True)

    def names(self, site):
        return [n["name"] for n in self.site(site)["nodes"]]

    def cut(self, some, others=None):
        """Only in a network namespace of the script's own."""
        a, b = ("{" + ",".join(str(self.ports[n] + 1) for n in side) + "}" for side in (some, others or [n for n in self.ports if n not in some]))
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table ip cut { chain c { type filter hook output priority -400;\n"
                       f"udp sport {a} udp dport {b} drop\nudp sport {b} udp dport {a} drop\n}}\n}}\n")

    def heal(self):
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table ip cut {}\ndelete table ip cut\n")

    def exited(self):
        return {n: p.returncode for n, p in self.processes.items() if p.poll() is not None}

    def ready(self, *nodes, seconds=120):
        return eventually(lambda: all(self.call(n, "/ready")[0] == 200 for n in nodes), seconds)

    def request(self, node, path, body=None, timeout=5, method=None, token=None):
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=timeout)
        body = json.dumps(body) if isinstance(body, dict) else body
        connection.request(method or ("GET" if body is None else "POST"), path, body, {"Authorization": "Bearer " + (token or self.token)})
        return connection.getresponse()

    def call(self, node, path, body=None, timeout=5, method=None, token=None):
        try:
            reply = self.request(node, path, body, timeout, method, token)
            text = reply.read().decode()
            return reply.status, json.loads(text) if reply.getheader("Content-Type", "").startswith("application/json") else text
        except (OSError, http.client.HTTPException):
            return 0, ""

    def api(self, path, body=None, method=None, seconds=60, at=None):
        end = time.time() + seconds
        while True:
            status, reply = self.call(at or random.choice(list(self.processes)), "/v1/" + path, body, 40, method)
            if status not in (0, 429, 503) or time.time() > end:
                return status, reply
            time.sleep(0.5)

    def problems(self, at=None):
        status, page = self.api("status", seconds=10, at=at)
        return [(p["code"], p["problem"]) for p in page["problems"]] if status == 200 else [(status, page)]

    def log(self, node):
        return open(self.path(node + ".log"), errors="replace").read()


class Probe:
    """One source that covers all time, and goes round `nodes` (a list that may be edited) until each batch has a final answer."""

    def __init__(self, c, nodes, source, rows, stream="m", period=0.25, site=None):
        self.c, self.nodes, self.source, self.rows, self.stream, self.period, self.site = c, nodes, source, rows, stream, period, site
        self.sent, self.stopping, self.turn, self.trouble = [], False, random.randrange(3), None
        self.thread = spawn(self.loop)

    def send(self, batch):
        if self.site:
            batch["site"] = self.site
        while True:
            status, reply = self.c.call(self.nodes[self.turn % len(self.nodes)], f"/v1/streams/{self.stream}/batches", batch, 3)
            if status in (200, 400, 409, 413, 422):
                self.sent.append((batch, status, reply))
                return
            self.trouble = (now(), status, reply)
            self.turn += 1
            time.sleep(0.05)

    def loop(self):
        until = now()
        self.send({"source": self.source, "from": until - 1, "until": until, "rows": []})
        last = False
        while not last:
            time.sleep(self.period)
            begin, until, last = until, min(now(), until + 200_000), self.stopping
            self.send({"source": self.source, "from": begin, "until": until, "last": last,
                       "rows": [{"ts": random.randrange(begin, until), **row} for row in self.rows()]})

    def stop(self):
        self.stopping = True
        self.thread.join(30)


def counted(probes):
    """The acknowledged rows that are not late, by window."""
    windows = collections.defaultdict(list)
    for p in probes:
        for batch, status, reply in list(p.sent):
            for row in batch["rows"] if status == 200 else []:
                if row["ts"] // 1000 not in reply["late_windows"]:
                    windows[row["ts"] // 1000].append({**row, "source": p.source})
    return windows


class Console:
    """Reads one query at one node, and reconnects where it left off."""

    def __init__(self, c, node, query, first=None):
        self.c, self.node, self.query, self.first = c, node, query, first
        self.windows, self.status, self.end, self.refusal, self.stopping = [], None, None, None, False
        spawn(self.loop)

    def last(self):
        return self.windows[-1]["window"] if self.windows else 0

    def flows(self, seconds=60):
        goal = now() // 1000 + 1
        return eventually(lambda: self.last() >= goal, seconds)

    def loop(self):
        while not self.stopping:
            start = self.last() + 1 if self.windows else self.first
            try:
                reply = self.c.request(self.node, f"/v1/queries/{self.query}/windows" + (f"?from={start}" if start else ""))
                if reply.status != 200:
                    self.refusal = (reply.status, reply.read().decode())
                kind = None
                for line in reply:
                    if self.stopping:
                        return
                    if line.startswith(b"event:"):
                        kind = line[6:].strip().decode()
                    elif line.startswith(b"data:") and line.endswith(b"\n"):
                        data = json.loads(line[5:])
                        if kind == "window":
                            self.windows.append({**data, "got": now()})
                        elif kind == "status":
                            self.status = data
                        elif kind == "end":
                            self.end = data
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(0.5)
