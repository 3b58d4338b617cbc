"""A cluster of real nodes on loopback ports, and the tally of broken promises."""
import http.client, json, os, random, shutil, signal, subprocess, sys, threading, time

failures = []


def now():
    return int(time.time() * 1000)


def say(*words):
    print(time.strftime("%T"), now() // 1000 % 100000, *words, flush=True)


def check(promise, held, detail=""):
    say("ok    " if held else "BROKEN", promise, str(detail)[:700])
    if not held:
        failures.append(promise)
    return held


def eventually(condition, seconds=120):
    end = time.time() + seconds
    while time.time() < end:
        if result := condition():
            return result
        time.sleep(0.2)


def spawn(job, *arguments):
    thread = threading.Thread(target=job, args=arguments, daemon=True)
    thread.start()
    return thread


class Cluster:
    """Takes CHECKOUT NEW_DIRECTORY FIRST_PORT [SEED] from the command line. `sites` maps a name to (region, nodes, streams)."""

    def __init__(self, sites, sql, heap="384m", disk_mib=None, **settings):
        self.home, work, port = os.path.abspath(sys.argv[1]), sys.argv[2], int(sys.argv[3])
        self.seed = int(sys.argv[4]) if len(sys.argv) > 4 else random.randrange(10**9)
        self.dice, self.heap = random.Random(self.seed), heap
        self.processes, self.ports, self.at, described = {}, {}, {}, []
        os.makedirs(work)
        os.chdir(work)
        say("seed", self.seed)
        for index, (site, (region, count, streams)) in enumerate(sites.items()):
            self.at[site] = [f"{site}-{k + 1}" for k in range(count)]
            for node in self.at[site]:
                self.ports[node] = port + 2 * len(self.ports)
                os.mkdir(node)
                if disk_mib:
                    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={disk_mib}m", "none", node], check=True)
            nodes = [{"name": n, "peer": f"127.0.0.1:{self.ports[n] + 1}", "http": self.url(n)[7:]} for n in self.at[site]]
            described.append({"name": site, "region": region, "location": [50, 4 + index], "streams": streams,
                              "consoles": True, "nodes": nodes})
        self.nodes = list(self.ports)
        with open(os.open("cluster.key", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
            file.write(self.braid("keygen").stdout)
        open("q.sql", "w").write(sql)
        json.dump({"secret_file": "cluster.key", "sql": ["q.sql"], **settings, "sites": described}, open("cluster.yaml", "w"))
        self.token = os.environ["BRAID_TOKEN"] = self.braid("token", "--role", "admin").stdout.strip()

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        for node in self.nodes:
            self.start(node)
        if not self.ready(*self.nodes, seconds=300):
            self.__exit__(RuntimeError)
            sys.exit("the cluster did not form")
        say("formed")
        return self

    def __exit__(self, error, *_):
        for node, process in list(self.processes.items()):
            if process.poll() is not None:
                check(f"{node} never exits by itself", False, process.returncode)
            self.kill(node)
        if not error:
            say("BROKEN: " + "; ".join(failures) if failures else "All held.")
            os._exit(bool(failures))

    def url(self, node):
        return f"http://127.0.0.1:{self.ports[node]}"

    def braid(self, *words, text=None):
        return subprocess.run([self.home + "/bin/braid", *words], capture_output=True, text=True, input=text,
                              env={**os.environ, "BRAID_JAVA_OPTS": "-XX:TieredStopAtLevel=1"})

    def start(self, node, **environment):
        options = f"-Xmx{self.heap} -XX:ActiveProcessorCount=2 " + os.environ.get("BRAID_JAVA_OPTS", "")
        self.processes[node] = subprocess.Popen(
            [self.home + "/bin/braid", "node", "--cluster", "cluster.yaml", "--name", node, "--data", node + "/data"],
            env={**os.environ, "BRAID_JAVA_OPTS": options, **environment}, stdout=open(node + ".log", "a"), stderr=subprocess.STDOUT)

    def kill(self, node):
        process = self.processes.pop(node)
        process.kill()
        process.wait()

    def pause(self, node):
        self.processes[node].send_signal(signal.SIGSTOP)

    def resume(self, node):
        self.processes[node].send_signal(signal.SIGCONT)

    def keep_old_disk(self, node):
        shutil.rmtree(node + "/old", ignore_errors=True)
        self.pause(node)
        time.sleep(0.05)
        subprocess.run(["cp", "-a", node + "/data", node + "/old"])
        self.resume(node)

    def restart(self, node, disk="kept"):
        if node in self.processes:
            self.kill(node)
        if disk != "kept":
            shutil.rmtree(node + "/data")
        if disk == "old":
            subprocess.run(["cp", "-a", node + "/old", node + "/data"])
        say("start", node, disk)
        self.start(node)

    def ready(self, *nodes, seconds=120):
        return eventually(lambda: all(self.call(n, "/ready")[0] == 200 for n in nodes), seconds)

    def request(self, node, path, body=None, timeout=5, headers={}, method=None):
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=timeout)
        body = json.dumps(body) if isinstance(body, dict) else body
        connection.request(method or ("GET" if body is None else "POST"), path, body,
                           {"Authorization": "Bearer " + self.token, **headers})
        return connection.getresponse()

    def call(self, node, path, body=None, timeout=5, headers={}, method=None):
        try:
            reply = self.request(node, path, body, timeout, headers, method)
            text = reply.read().decode()
            return reply.status, json.loads(text) if reply.getheader("Content-Type", "").startswith("application/json") else text
        except (OSError, http.client.HTTPException):
            return 0, ""

    def command(self, path, body=None, method=None, seconds=60):
        """Asks running nodes in turn until one gives a final answer."""
        end = time.time() + seconds
        while True:
            status, reply = self.call(random.choice(list(self.processes) or self.nodes), "/v1/" + path, body, 15, method=method)
            if status not in (0, 429, 503) or time.time() > end:
                return status, reply
            time.sleep(0.5)

    def warnings(self, node):
        """None if the node doesn't answer."""
        status, text = self.call(node, "/metrics")
        lines = [line for line in text.splitlines() if line.startswith("braid_warning{")] if status == 200 else None
        return lines if lines is None else {line.split('"')[1] for line in lines if float(line.split()[-1]) > 0}

    def logged(self, node, text):
        return open(node + ".log", errors="replace").read().count(text)
