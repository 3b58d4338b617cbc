"""Real Braid nodes on loopback ports, for the scripts beside it. Run those from a checkout's root."""
import contextlib, glob, http.client, json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback

HOME = os.getcwd()
BRAID = HOME + "/bin/braid"
CONTROL = "--control" in sys.argv
WORK = tempfile.mkdtemp(prefix="braid-find-")
os.chmod(WORK, 0o755)
os.chdir(WORK)
_started, _ports, _stoppers = [], [], []


def say(*words):
    print(time.strftime("%T"), *words, flush=True)


def stop_all():
    threading.excepthook = lambda _: None
    for server in _stoppers:
        server.stop()
    for process in _started:
        kill(process)
    if not os.environ.get("KEEP"):
        shutil.rmtree(WORK, ignore_errors=True)


def verdict(code, text):
    stop_all()
    print({0: "PASS: ", 1: "BUG: ", 2: "INCONCLUSIVE: "}[code] + text, flush=True)
    os._exit(code)


def _crashed(*error):
    traceback.print_exception(*error)
    verdict(2, "the script itself failed")


sys.excepthook = _crashed
signal.signal(signal.SIGTERM, lambda *_: verdict(2, "stopped"))


def ports(default):
    _ports[:] = [int(os.environ.get("FIRST_PORT", default))]


def port():
    _ports[0] += 1
    return _ports[0] - 1


def spawn(words, log, env={}, **more):
    process = subprocess.Popen(words, stdout=open(log, "a"), stderr=subprocess.STDOUT, env={**os.environ, **env},
                               start_new_session=True, **{"stdin": subprocess.DEVNULL, **more})
    process.log = log
    _started.append(process)
    return process


def kill(process, how=signal.SIGKILL):
    if process.poll() is None:
        os.killpg(process.pid, how)
        process.wait()


def eventually(condition, seconds=60):
    end = time.time() + seconds
    while time.time() < end:
        if result := condition():
            return result
        time.sleep(0.2)


def need(value, what):
    return value or verdict(2, what)


def text_of(path):
    return open(path, errors="replace").read()


TOOL = "-Xmx256m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 "


def braid(*words, text=None):
    return subprocess.run([BRAID, *words], capture_output=True, text=True, input=text, env={**os.environ, "BRAID_JAVA_OPTS": TOOL})


def tool(log, *words, java="", **more):
    return spawn([BRAID, *words], log, {"BRAID_JAVA_OPTS": TOOL + java}, **more)


class Cluster:
    """`sites` maps a name to its number of nodes. Each site ingests `streams` and has consoles.
    With `hidden`, the nodes' advertised HTTP addresses are ports on which nothing listens."""

    def __init__(self, sql, streams, sites={"ams": 3}, site_settings={}, hidden=False, without_consoles=(), regions={}, **settings):
        self.processes, self.ports, self.peers, described = {}, {}, {}, []
        for index, (site, count) in enumerate(sites.items()):
            nodes = []
            for name in [f"{site}-{k + 1}" for k in range(count)]:
                self.ports[name], self.peers[name] = port(), port()
                nodes.append({"name": name, "peer": f"127.0.0.1:{self.peers[name]}", "http": f"127.0.0.1:{self.ports[name]}"})
                if hidden:
                    nodes[-1].update(http_bind=nodes[-1]["http"], http=f"127.0.0.1:{port()}")
            described.append({"name": site, "region": regions.get(site, "r-" + site), "location": [50, 4 + index], "streams": streams,
                              "consoles": site not in without_consoles, "nodes": nodes, **site_settings})
        self.nodes = list(self.ports)
        with open(os.open("cluster.key", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
            file.write(braid("keygen").stdout)
        open("q.sql", "w").write(sql)
        json.dump({"secret_file": "cluster.key", "sql": ["q.sql"], **settings, "sites": described}, open("cluster.yaml", "w"))
        made = braid("token", "--role", "admin")
        self.token = os.environ["BRAID_TOKEN"] = need(made.stdout.strip(), "no token: " + made.stderr)
        for node in self.nodes:
            self.start(node)
        need(self.ready(*self.nodes), "the cluster did not form")
        say("the cluster has formed in", WORK)

    def start(self, node, **env):
        self.processes[node] = spawn([BRAID, "node", "--cluster", "cluster.yaml", "--name", node, "--data", node],
                                     node + ".log", {"BRAID_JAVA_OPTS": f"-Xmx{os.environ.get('HEAP', '384m')} -XX:ActiveProcessorCount=2", **env})

    def kill(self, node):
        kill(self.processes[node])

    def ready(self, *nodes):
        return eventually(lambda: all(self.call(n, "/ready")[0] == 200 for n in nodes), 240)

    def url(self, node):
        return f"http://127.0.0.1:{self.ports[node]}"

    def urls(self, nodes=None):
        return ",".join(map(self.url, nodes or self.nodes))

    def request(self, node, path, body=None, timeout=10, method=None):
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=timeout)
        connection.request(method or ("GET" if body is None else "POST"), path,
                           json.dumps(body) if isinstance(body, dict) else body, {"Authorization": "Bearer " + self.token})
        return connection.getresponse()

    def call(self, node, path, body=None, timeout=10, method=None):
        try:
            reply = self.request(node, path, body, timeout, method)
            return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""

    def windows(self, node, query, first, last, seconds=60, **parsing):
        """The events of these windows, by number."""
        reply, found, kind, end = self.request(node, f"/v1/queries/{query}/windows?from={first}"), {}, "", time.time() + seconds
        need(reply.status == 200, f"reading {query} got {reply.status}")
        for line in reply:
            need(time.time() < end, f"window {last} of {query} did not come")
            if line.startswith(b"event:"):
                kind = line[6:].strip()
            elif line.startswith(b"data:") and kind == b"window":
                event = json.loads(line[5:], **parsing)
                found[event["window"]] = event
                if event["window"] >= last:
                    reply.close()
                    return found
        verdict(2, f"the stream of {query} ended")


def java_home():
    homes = [os.environ.get("JAVA_HOME", "")] + glob.glob("/usr/lib/jvm/*")
    return need(next((h for h in homes if os.path.exists(h + "/release") and 'JAVA_VERSION="25' in text_of(h + "/release")), None), "no JDK 25")


def functions(name, source):
    """Compiles a class of Java functions, for the nodes that start from now on."""
    open(name + ".java", "w").write("import dev.braid.operators.plan.UserFunction;\n" + source)
    subprocess.run([java_home() + "/bin/javac", "-cp", HOME + "/modules/operators/target/classes", name + ".java"], check=True)
    subprocess.run([java_home() + "/bin/jar", "cf", "functions.jar", name + ".class"], check=True)
    os.environ["BRAID_CLASSPATH"] = os.path.abspath("functions.jar")


def in_background(step, pause):
    def repeat():
        while True:
            step()
            time.sleep(pause)
    threading.Thread(target=repeat, daemon=True).start()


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
        self.process = spawn([self.bin + "/postgres", "-D", self.data, "-p", str(self.port), "-k", "", "-h", "127.0.0.1"],
                             self.name + ".log", **self.user)
        need(eventually(lambda: self.sql("SELECT 1")), "PostgreSQL did not start")
        _stoppers.append(self)

    def stop(self):
        """An immediate shutdown, which also ends the server's children."""
        if self.process.poll() is None:
            self.process.send_signal(signal.SIGQUIT)
            self.process.wait()

    def sql(self, text):
        return subprocess.run([self.bin + "/psql", "-h", "127.0.0.1", "-p", str(self.port), "-U", "braid", "-AtXq", "-d", "postgres", "-c", text],
                              capture_output=True, text=True).stdout.splitlines()

