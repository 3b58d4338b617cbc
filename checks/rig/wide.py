"""A cluster whose nodes each have a network namespace, joined by wan.c, which delays, drops, caps and cuts packets. It needs root."""
import ctypes, http.client, json, os, subprocess, threading

from .cluster import PLACES, Cluster
from .script import at_end, launch, need, own_network

ONE_WAY_MS = {("america", "europe"): 45, ("america", "asia"): 80, ("asia", "europe"): 120}


class WideCluster(Cluster):
    """The script runs on host 0, which reaches every node at once. Make the cluster before any thread starts."""

    def __init__(self, sites, sql, **more):
        own_network()
        self.hosts, self.talking = {}, threading.Lock()
        super().__init__(sites, sql, **{"places": PLACES, "plaintext_http": True, **more})
        subprocess.run(["cc", "-O2", "-pthread", "-o", "wan", os.path.dirname(__file__) + "/wan.c"], check=True)
        subprocess.run("mkdir -p /run/netns && mount -t tmpfs none /run/netns", shell=True, check=True)
        self.network = subprocess.Popen(["./wan", "h", str(len(self.hosts) + 1)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        at_end.append(self.network.kill)
        need(self.network.stdout.readline() == "ready\n", "the network did not start")
        need(ctypes.CDLL(None).setns(os.open("/run/netns/h0", os.O_RDONLY), 0) == 0, "the script could not join the network")
        self.usual_delays()

    def new_address(self, node):
        self.hosts[node], self.ports[node] = len(self.hosts) + 1, 8001
        return {"peer": self.address(node) + ":7001", "http": self.address(node) + ":8001"}

    def address(self, node):
        return f"10.99.{self.hosts[node]}.1"

    def url(self, node):
        return f"http://{self.address(node)}:8001"

    def region(self, name):
        return [node["name"] for site in self.file["sites"] if site["region"] == name for node in site["nodes"]]

    def others(self, nodes):
        return [node for node in self.nodes if node not in nodes]

    def inside(self, node):
        return ["nsenter", f"--net=/run/netns/h{self.hosts[node]}"]

    def start(self, *nodes):
        for node in nodes:
            words = [self.home + "/bin/braid", "node", "--cluster", "cluster.yaml", "--name", node, "--data", self.data(node)]
            self.processes[node] = launch(self.inside(node) + words, node + ".log", {"BRAID_JAVA_OPTS": self.java, "BRAID_TRIAL": "1", **self.environment.get(node, {})})

    def request(self, node, path, body=None, timeout=5, method=None, headers={}, token=None):
        connection = http.client.HTTPConnection(self.address(node), 8001, timeout=timeout)
        connection.request(method or ("GET" if body is None else "POST"), path, json.dumps(body) if isinstance(body, dict) else body,
                           {"Authorization": "Bearer " + (token or self.token), **headers})
        return connection.getresponse()

    def wan(self, verb, senders, receivers, *numbers, both=True):
        """`delay` MS [JITTER_MS], `loss` PERCENT, `cap` MBIT [QUEUE_MS] (shared by all these paths; 0 lifts it), `cut`, `heal` or `stats`."""
        if both:
            self.wan(verb, receivers, senders, *numbers, both=False)
        with self.talking:
            print(verb, *(",".join(str(self.hosts[node]) for node in side) for side in (senders, receivers)), *numbers, file=self.network.stdin, flush=True)
            answer = self.network.stdout.readline()
        need(answer.startswith("ok"), answer)
        return answer

    def bytes_sent(self, senders, receivers):
        return int(self.wan("stats", senders, receivers, both=False).split()[1][len("bytes="):])

    def usual_delays(self):
        for a in self.file["sites"]:
            for b in self.file["sites"]:
                millis = 0 if a is b else 10 if a["region"] == b["region"] else ONE_WAY_MS.get(tuple(sorted([a["region"], b["region"]])), 100)
                self.wan("delay", self.at[a["name"]], self.at[b["name"]], millis, millis / 20, both=False)

    def drop(self, senders, receivers, match, both=True):
        """Drops the packets that fit an nft expression, such as `meta l4proto udp`, as they arrive."""
        if both:
            self.drop(receivers, senders, match, both=False)
        for node in receivers:
            self.nft_at(node, "table ip cut { chain c { type filter hook prerouting priority -450;\n"
                        f"ip saddr {{{','.join(map(self.address, senders))}}} {match} drop\n}}\n}}\n")

    def nft_at(self, node, text):
        subprocess.run(self.inside(node) + ["nft", "-f", "-"], input=text, text=True, check=True)

    def cut(self, some, others=None, both=True):
        self.wan("cut", some, others or self.others(some), both=both)

    def heal(self):
        """Caps stay."""
        for verb in ("heal", "loss"):
            self.wan(verb, self.nodes, self.nodes, 0, both=False)
        self.usual_delays()
        for node in self.nodes:
            self.nft_at(node, "table ip cut {}\ndelete table ip cut\n")
