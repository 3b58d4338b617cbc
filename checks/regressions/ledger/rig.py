"""A cluster of real nodes on loopback, with probes and consoles. Run the scripts from a checkout's root."""
import fcntl, glob, http.client, json, os, random, shutil, signal, struct, subprocess, sys, tempfile, threading, time

HOME, CONTROL = os.getcwd(), "--control" in sys.argv
PLACES = {"ams": ("europe", [52, 5]), "fra": ("europe", [50, 9]), "nyc": ("america", [41, -74]),
          "chi": ("america", [42, -88]), "tyo": ("asia", [36, 140]), "bom": ("asia", [19, 73]),
          "los": ("africa", [6, 3]), "lon": ("europe", [51, 0])}

STREAM = "CREATE STREAM measurements (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, x BIGINT);\n"

sys.excepthook = lambda *error: (print("the run says nothing:", repr(error[1]), flush=True), os._exit(2))


def now():
    return int(time.time() * 1000)


def say(*words):
    print(time.strftime("%T"), *words, flush=True)


def spawn(job, *arguments):
    threading.Thread(target=job, args=arguments, daemon=True).start()


def eventually(condition, seconds):
    end = time.time() + seconds
    while time.time() < end:
        if result := condition():
            return result
        time.sleep(0.2)


def own_network():
    """Starts the script again in a network namespace of its own, where it may set firewall rules."""
    if os.environ.get("IN_OWN_NETWORK") != "1":
        os.environ["IN_OWN_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "-nm" if os.getuid() == 0 else "-rnm", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Verdict(Exception):
    """Verdict(status, words): 1 if the bug shows, 0 if all is well, 2 if the run says nothing."""


def need(held, what):
    if not held:
        raise Verdict(2, "the run says nothing: " + what)
    return held


class Cluster:
    """`sites` maps a name to its number of nodes, or to (nodes, settings of the site)."""

    by_group = False
    java = "-Xmx384m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"

    def __init__(self, sites, sql="", **settings):
        self.work = tempfile.mkdtemp(prefix="braid-history-")
        os.chdir(self.work)
        self.first_port = int(os.environ.get("FIRST_PORT", 21100))
        self.ports, self.at, self.processes, self.seen, self.ends, self.statuses = {}, {}, {}, {}, {}, {}
        self.receipts, self.quiet, self.environment = [], set(), {}
        self.file = {"secret_file": "cluster.key", "sql": ["q.sql"], **settings,
                     "sites": [self.describe(site, *(s if isinstance(s, tuple) else (s, {}))) for site, s in sites.items()]}
        self.nodes = list(self.ports)
        with open(os.open("cluster.key", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
            file.write(self.braid("keygen").stdout)
        open("q.sql", "w").write(STREAM + sql)
        self.save()
        self.token = self.braid("token", "--role", "admin").stdout.strip()

    def describe(self, site, count, settings):
        self.at[site] = [f"{site}-{k + 1}" for k in range(count)]
        for node in self.at[site]:
            self.ports[node] = self.first_port + 2 * len(self.ports)
        nodes = [{"name": n, "peer": f"127.0.0.1:{self.ports[n] + 1}", "http": f"127.0.0.1:{self.ports[n]}"} for n in self.at[site]]
        return {"name": site, "region": PLACES[site][0], "location": PLACES[site][1], "consoles": True,
                "streams": ["measurements"], "nodes": nodes, **settings}

    def save(self):
        json.dump(self.file, open("cluster.yaml", "w"))

    def run(self, scenario):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        status, words = 2, "the run says nothing: it was interrupted"
        try:
            for node in self.nodes:
                self.start(node)
            need(self.ready(self.nodes, 300), "the cluster did not form")
            say("the cluster has formed")
            scenario(self)
        except Verdict as verdict:
            status, words = verdict.args
        except Exception as error:
            words = f"the run says nothing: {error!r}"
        finally:
            for node in list(self.processes):
                self.kill(node)
            for node in self.nodes:
                if os.path.ismount(node):
                    subprocess.run(["umount", node])
                    os.remove(node + ".img")
            os.chdir(HOME)
            if os.environ.get("KEEP_LOGS"):
                say("the logs are in", self.work)
            else:
                shutil.rmtree(self.work, ignore_errors=True)
            print(("FINE: ", "BUG: ", "")[status] + words, flush=True)
            os._exit(status)

    def braid(self, *words, text=None):
        return subprocess.run([HOME + "/bin/braid", *words], capture_output=True, text=True, input=text,
                              env={**os.environ, "BRAID_JAVA_OPTS": "-XX:TieredStopAtLevel=1"})

    def command(self, *words, text=None):
        done = self.braid(*words, text=text)
        say("braid", *words, "exits", done.returncode, "\n    " + (done.stdout + done.stderr).strip()[:1500].replace("\n", "\n    "))
        return done

    def start(self, node):
        self.processes[node] = subprocess.Popen(
            [HOME + "/bin/braid", "node", "--cluster", "cluster.yaml", "--name", node, "--data", node + "/data"],
            env={**os.environ, "BRAID_JAVA_OPTS": self.java, **self.environment.get(node, {})},
            stdout=open(node + ".log", "a"), stderr=subprocess.STDOUT, group=self.ports[node] if os.getuid() == 0 and self.by_group else None)

    def kill(self, node):
        process = self.processes.pop(node)
        process.kill()
        process.wait()

    def ready(self, nodes, seconds=120):
        return eventually(lambda: all(self.call(node, "/ready")[0] == 200 for node in nodes), seconds)

    def request(self, node, path, body=None, timeout=5, method=None, headers={}):
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=timeout)
        connection.request(method or ("GET" if body is None else "POST"), path, json.dumps(body) if isinstance(body, dict) else body,
                           {"Authorization": "Bearer " + self.token, **headers})
        return connection.getresponse()

    def call(self, node, path, body=None, timeout=30, method=None, headers={}):
        try:
            reply = self.request(node, path, body, timeout, method, headers)
            text = reply.read().decode()
            return reply.status, json.loads(text) if "json" in reply.getheader("Content-Type", "") and "nd" not in reply.getheader("Content-Type") else text
        except (OSError, http.client.HTTPException):
            return 0, ""

    def probe(self, site, rows=3, stream="measurements", make_row=None):
        """A source that keeps the rules: it covers all time, and offers a batch to a second node within 500 ms."""
        source = f"{site}-{stream}-{random.randrange(10**6)}"
        make_row = make_row or (lambda: {"k": random.randrange(8), "x": random.randrange(1000)})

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
        """A console. It reconnects, and goes on after the last window that it got."""
        windows = self.seen[node, query] = []

        def listen():
            while (node, query) not in self.ends:
                start, kind = windows[-1]["window"] + 1 if windows else first, None
                try:
                    reply = self.request(node, f"/v1/queries/{query}/windows" + (f"?from={start}" if start else ""))
                    if reply.status == 410:
                        self.ends[node, query] = json.load(reply)
                    for line in reply if reply.status == 200 else ():
                        if line.startswith(b"event:"):
                            kind = line[6:].strip()
                        elif line.startswith(b"data:") and line.endswith(b"\n"):
                            data = {**json.loads(line[5:]), "got": now()}
                            if kind == b"window":
                                windows.append(data)
                            else:
                                (self.ends if kind == b"end" else self.statuses)[node, query] = data
                except (OSError, http.client.HTTPException):
                    pass
                time.sleep(0.5)

        spawn(listen)

    def behind(self, most=3):
        """The consoles at running nodes whose newest window is older than this many seconds, and how old it is."""
        ages = {key: now() // 1000 - w[-1]["window"] if w else 10**6 for key, w in self.seen.items() if key[0] in self.processes}
        return {key: age for key, age in ages.items() if age > most}

    def flowing(self, seconds=60):
        return eventually(lambda: not self.behind(), seconds)

    # Faults. All but the signals need own_network(); the disks need root too.

    def pause(self, node, on=True):
        self.processes[node].send_signal(signal.SIGSTOP if on else signal.SIGCONT)

    def clock(self, node, seconds):
        """Offsets the node's wall clock, with libfaketime. Call it once before the node starts, and then at any time."""
        path = f"{self.work}/{node}.clock"
        open(path + ".new", "w").write(f"{seconds:+d}\n")
        os.rename(path + ".new", path)
        self.environment[node] = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketime.so.1")[0], "FAKETIME_TIMESTAMP_FILE": path, "FAKETIME_CACHE_DURATION": "1",
                                  "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}

    def real_disks(self):
        """Gives each node an ext4 file system of its own, which can lose what was not synced."""
        for node in self.nodes:
            subprocess.run(f"truncate -s 2G {node}.img && mkfs.ext4 -q {node}.img && mkdir {node} && mount -o loop {node}.img {node}", shell=True, check=True)

    def fail_disk(self, node):
        """EXT4_IOC_SHUTDOWN with no flush: unsynced writes are gone, and every later write or sync fails."""
        disk = os.open(node, os.O_RDONLY)
        fcntl.ioctl(disk, 0x8004587D, struct.pack("I", 2))
        os.close(disk)

    def remount(self, node):
        subprocess.run(f"umount {node} && mount -o loop {node}.img {node}", shell=True, check=True)

    def lose_power(self, nodes):
        for node in nodes:
            self.pause(node)
        for node in nodes:
            self.fail_disk(node)
        for node in nodes:
            self.kill(node)
            self.remount(node)

    def peer_ports(self, nodes):
        return "{" + ",".join(str(self.ports[n] + 1) for n in nodes) + "}"

    def nft(self, text):
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def cut(self, some, others=None, both=True):
        a, b = self.peer_ports(some), self.peer_ports(others or [n for n in self.nodes if n not in some])
        self.nft("table ip cut { chain c { type filter hook output priority -400;\n" + f"udp sport {a} udp dport {b} drop\n"
                 + f"udp sport {b} udp dport {a} drop\n" * both + "}\n}\n")

    def unplug(self, nodes, http=True, peers=True):
        """Drops the nodes' traffic in both directions, TCP too. Needs by_group, which tells the nodes' sockets apart."""
        ports = "{" + ",".join(str(self.ports[n] + k) for n in nodes for k in [0] * http + [1] * peers) + "}"
        dialled = "".join(f"meta skgid {self.ports[n]} tcp dport {self.peer_ports(self.nodes)} meta mark set 7\n" for n in nodes) * peers
        self.nft("table ip cut { chain o { type filter hook output priority -400;\n" + dialled + "}\nchain i { type filter hook input priority -400;\n"
                 + f"meta mark 7 drop\nth sport {ports} drop\nth dport {ports} drop\n" + "}\n}\n")

    def heal(self):
        self.nft("table ip cut {}\ndelete table ip cut\n")

    def wide_area(self, millis=40):
        """Datagrams between sites pass through a process that delays them."""
        open("delay.c", "w").write(DELAY)
        subprocess.run(["cc", "-O2", "-o", "delay", "delay.c"], check=True)
        self.delay = subprocess.Popen(["./delay", str(millis), *(str(p + 1) for p in self.ports.values())], stdin=subprocess.PIPE)
        self.nft("table ip wan { chain c { type filter hook output priority -350;\n" + "".join(
            f"udp sport {self.peer_ports([o for o in self.nodes if o not in mates])} udp dport {self.ports[n] + 1} udp dport set {self.ports[n] + 401}\n"
            for mates in self.at.values() for n in mates) + "}\n}\n")


DELAY = r"""
#include <arpa/inet.h>
#include <poll.h>
#include <stdlib.h>
#include <time.h>
#define N 65536
struct { double at; int to, size; char data[1500]; } q[N];
double now() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }
int main(int count, char **words) {
  struct pollfd p[64] = {{0, POLLIN}}; struct sockaddr_in a = {AF_INET, 0, {htonl(0x7f000001)}}; unsigned head = 0, tail = 0; int room = 16 << 20;
  for (int i = 1; i < count - 1; i++) {
    p[i] = (struct pollfd){socket(AF_INET, SOCK_DGRAM, 0), POLLIN}; a.sin_port = htons(atoi(words[i + 1]) + 400);
    setsockopt(p[i].fd, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room); bind(p[i].fd, (void *)&a, sizeof a);
  }
  for (;;) {
    poll(p, count - 1, head == tail ? 1000 : 1);
    if (p[0].revents) return 0;
    for (int i = 1; i < count - 1; i++)
      while (p[i].revents && tail - head < N && (q[tail % N].size = recv(p[i].fd, q[tail % N].data, 1500, MSG_DONTWAIT)) >= 0)
        q[tail % N].to = i, q[tail++ % N].at = now() + atoi(words[1]);
    for (; head != tail && q[head % N].at <= now(); head++) {
      a.sin_port = htons(atoi(words[q[head % N].to + 1]));
      sendto(p[q[head % N].to].fd, q[head % N].data, q[head % N].size, 0, (void *)&a, sizeof a);
    }
  }
}
"""
