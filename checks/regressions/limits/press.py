"""Nodes on cores and links of their own, many probes on another core, and a checker of what they sent and consoles got."""
import http.client, json, os, re, resource, signal, subprocess, sys, threading, time

HERE = os.path.dirname(os.path.abspath(__file__))
from rig.script import *
from rig.clients import server_events
from rig.cluster import LANTERNET, Cluster

CORES = sorted(os.sched_getaffinity(0))
JAVA = next(home + "/bin/java" for home in [os.environ.get("JAVA_HOME", ""), *glob.glob("/usr/lib/jvm/*")] if os.path.exists(home + "/release") and 'VERSION="25' in text_of(home + "/release"))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def sh(text):
    subprocess.run(text, shell=True, check=True)


class Site(Cluster):
    """The nodes take the first cores in turn, and all else the last. With `links`, each node has a network namespace, which needs root."""

    def __init__(self, sql=LANTERNET, sites={"ams": 3}, heap="1g", links=False, slow_syncs=False, cores=3, **more):
        need(len(CORES) > cores, f"it needs {cores + 1} cores")
        self.links, self.hosts, self.holders, self.hogs = links, {}, {}, []
        super().__init__(sites, sql, plaintext_http=True, **more)
        self.java = f"-Xmx{heap}"
        self.cores = {node: str(CORES[k % cores]) for k, node in enumerate(self.nodes)}
        self.wrap = {node: [] for node in self.nodes}
        os.sched_setaffinity(0, CORES[cores:])
        if slow_syncs:
            sh(f"cc -O2 -shared -fPIC -o slowsync.so {HERE}/slowsync.c")
            self.environment = {node: {"LD_PRELOAD": WORK + "/slowsync.so", "SYNC_DELAY": f"{WORK}/{node}.sync"} for node in self.nodes}
        if links:
            sh("ip link add switch type bridge && ip addr add 10.77.0.254/24 dev switch && ip link set switch up")
            for node in self.nodes:
                pid = self.holders[node] = launch(["unshare", "--net", "sleep", "7200"], "holders.log").pid
                eventually(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, 0.01)
                sh(f"ip link add {node} type veth peer name eth0 netns {pid} && ip link set {node} master switch up && "
                   f"nsenter -t {pid} -n sh -c 'ip link set lo up; ip addr add {self.hosts[node]}/24 dev eth0; ip link set eth0 up'")
                self.wrap[node] = ["nsenter", "-t", str(pid), "-n"]

    def new_address(self, node):
        host = self.hosts[node] = f"10.77.0.{len(self.hosts) + 1}" if self.links else "127.0.0.1"
        self.ports[node], self.peers[node] = port(), port()
        return {"peer": f"{host}:{self.peers[node]}", "http": f"{host}:{self.ports[node]}"}

    def start(self, *nodes):
        for node in nodes:
            self.processes[node] = launch(
                [*self.wrap[node], "taskset", "-c", self.cores[node], self.home + "/bin/braid", "node", "--cluster", "cluster.yaml", "--name", node, "--data", self.data(node)],
                node + ".log", {"BRAID_JAVA_OPTS": self.java, "BRAID_TRIAL": "1", **self.environment.get(node, {})})

    def url(self, node):
        return f"http://{self.hosts[node]}:{self.ports[node]}"

    def request(self, node, path, body=None, timeout=5, method=None, headers={}, token=None):
        connection = http.client.HTTPConnection(self.hosts[node], self.ports[node], timeout=timeout)
        connection.request(method or ("GET" if body is None else "POST"), path, json.dumps(body) if isinstance(body, dict) else body,
                           {"Authorization": "Bearer " + (token or self.token), **headers})
        return connection.getresponse()

    def impair(self, node, how=None):
        """Puts a queueing discipline on both directions of the node's link, or takes it off."""
        for side, device in (("", node), (f"nsenter -t {self.holders[node]} -n ", "eth0")):
            sh(f"{side}tc qdisc replace dev {device} root {how}" if how else f"{side}tc qdisc del dev {device} root")

    def slow_syncs(self, node, millis):
        open(node + ".new", "w").write(str(millis))
        os.rename(node + ".new", node + ".sync")

    def stutter(self, node, stopped_ms, running_ms):
        """Returns the event that ends it."""
        over, pid = threading.Event(), self.processes[node].pid

        def loop():
            while not over.wait(running_ms / 1000):
                os.kill(pid, signal.SIGSTOP)
                time.sleep(stopped_ms / 1000)
                os.kill(pid, signal.SIGCONT)

        spawn(loop)
        return over

    def cpu(self, node):
        try:
            fields = text_of(f"/proc/{self.processes[node].pid}/stat").rsplit(")", 1)[1].split()
            return int(fields[11]) + int(fields[12])
        except (OSError, KeyError):
            return 0

    def metrics(self, node, pattern):
        status, text = self.call(node, "/metrics", timeout=5)
        return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in text.splitlines() if line[0] != "#" and re.search(pattern, line)} if status == 200 else {}


class Consoles:
    """Reads the queries at the nodes, and keeps each window's first copy."""

    def __init__(self, c, queries=("region_health", "anomalies", "worst_prefixes"), nodes=None):
        self.c, self.first, self.wrong, self.ends, self.status = c, {query: {} for query in queries}, [], {}, {}
        self.began = this_window()
        for node in nodes or c.nodes:
            for query in queries:
                spawn(self.listen, node, query)

    def listen(self, node, query):
        due = self.began
        while True:
            try:
                reply = self.c.request(node, f"/v1/queries/{query}/windows?from={due}", timeout=10)
                if reply.status in (404, 410):
                    self.ends[node, query] = reply.read().decode()
                for kind, event in server_events(reply):
                    if kind == "end":
                        self.ends[node, query] = event
                    if kind == "status":
                        self.status[query] = event
                    if kind != "window":
                        continue
                    first = self.first[query].setdefault(event["window"], {**event, "delay": now() - 1000 * event["window"] - 1000})
                    if event["window"] != due or first["rows"] != event["rows"]:
                        self.wrong.append(f"{node} gave window {event['window']} of {query} for {due}, or other rows")
                    due = event["window"] + 1
            except (OSError, http.client.HTTPException, ValueError):
                pass
            time.sleep(0.5)

    def newest(self, query):
        return max(self.first[query], default=self.began - 1)

    def delays(self, query, first, last):
        return [self.first[query][w]["delay"] if w in self.first[query] else now() - 1000 * w - 1000 for w in range(first, last + 1)]

    def summary(self, first, last):
        def one(query):
            delays = sorted(self.delays(query, first, last))
            return f"{query}: {sum(d > 2000 for d in delays)} of {len(delays)} late, median {delays[len(delays) // 2]}, worst {delays[-1]} ms"
        return "; ".join(map(one, self.first))


class Probes:
    """See Probes.java."""

    def __init__(self, c, consoles=None, nodes=None, verbose=bool(os.environ.get("VERBOSE"))):
        self.c, self.consoles, self.verbose, self.seconds, self.late, self.totals, self.used = c, consoles, verbose, {}, [], None, {}
        self.process = subprocess.Popen([JAVA, "-XX:+UseParallelGC", "-Xms1500m", "-Xmx1500m", "-Xmn48m", "-cp", HOME + "/build/lib/*", HERE + "/Probes.java", c.token,
                                         c.urls(nodes or c.nodes[:3]).replace("http://", "")], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True)
        at_end.append(lambda: kill(self.process))
        spawn(self.read)
        need(eventually(lambda: self.seconds, 90), "the probes did not start")

    def read(self):
        for line in self.process.stdout:
            line = json.loads(line)
            if "late" in line:
                self.late.append(line)
                if len(self.late) <= 5:
                    say("a probe's first late batch:", line)
            elif "totals" in line:
                self.totals = line
            else:
                self.seconds[line["second"]] = line
                used = {node: self.c.cpu(node) for node in self.c.nodes}
                line["cpu"], self.used = [max(0, used[n] - self.used.get(n, used[n])) for n in used], used
                if self.consoles:
                    line["stale"] = [line["second"] - self.consoles.newest(query) for query in self.consoles.first]
                if self.verbose:
                    say(*(f"{k}={v}" for k, v in line.items() if k != "second"))

    def __call__(self, *words):
        print(*words, file=self.process.stdin, flush=True)

    def join(self, group, kind, count, rate, span=250, form="json", over=10):
        for _ in range(over):
            self("add", group, kind, count // over, rate, span, form)
            time.sleep(1)

    def sum(self, key, first=0, last=10**12):
        return sum(n for second, line in list(self.seconds.items()) if first <= second <= last for k, n in line.items() if k.startswith(key))

    def worst(self, key, first=0, last=10**12):
        return max(line[key] for second, line in list(self.seconds.items()) if first <= second <= last)

    def check(self):
        """What is wrong with region_health, by the receipts."""
        self.totals = None
        got = dict(self.consoles.first["region_health"])
        self("totals")
        need(eventually(lambda: self.totals, 30), "the probes gave no totals")
        wrong, compared = list(self.consoles.wrong), 0
        for window, event in got.items():
            if window not in self.totals["unsure"]:
                compared += 1
                shown = [sum(row[column] or 0 for row in event["rows"]) for column in ("sent", "lost", "rtt_sum_us")]
                if shown != self.totals["totals"].get(str(window), [0, 0, 0]):
                    wrong.append(f"window {window} has {shown}, and the receipts {self.totals['totals'].get(str(window))}")
        wrong += [f"{self.sum(key)} times: {key}" for key in ("RECEIPTS DIFFER", "WRONG SAVED") if self.sum(key)]
        say(f"compared {compared} windows with the receipts: {len(wrong)} wrong", *wrong[:3])
        return wrong
