#!/usr/bin/env python3
"""Two sites of real nodes, over TLS. Checks the promises that neither the outside checker nor the lab looks at.

usage: edges.py CHECKOUT NEW_DIRECTORY   (needs openssl)
"""
import http.client, json, os, socket, ssl, subprocess, sys, threading, time

from rig import check, failures, free_port, kill, now, processes

HOME, WORK = map(os.path.abspath, sys.argv[1:3])
A, B = ["a-1", "a-2", "a-3"], ["b-1", "b-2", "b-3"]
BATCHES, WINDOWS = "/v1/streams/m/batches", "/v1/queries/totals/windows"
GRACE, FAILOVER, OUTAGE, SLACK = 500, 4000, 8000, 700
SQL = f"""CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT)
WITH (grace = '{GRACE} ms', failover_grace = '{FAILOVER} ms', outage_grace = '{OUTAGE} ms');
CREATE QUERY totals AS SELECT COUNT(*) AS n, SUM(100 / v) AS quotients, MAX(v * v) AS square FROM m;
"""
arrived, statuses = {}, []
PEER = {node: free_port(socket.SOCK_DGRAM) for node in A + B}
HTTP = {node: free_port(socket.SOCK_STREAM) for node in A + B}


def eventually(condition, seconds=30):
    end = time.time() + seconds
    while time.time() < end:
        if result := condition():
            return result
        time.sleep(0.1)


def spawn(job, *arguments):
    threading.Thread(target=job, args=arguments, daemon=True).start()


def braid(line, stdin=None):
    return subprocess.run([HOME + "/bin/braid", *line.split()], capture_output=True, text=True, input=stdin)


def operate(line):
    return braid(line + " --ca ca.crt")


def token(options):
    return braid("token --role " + options).stdout.strip()


def openssl(line):
    subprocess.run(["openssl", *line.split()], check=True, capture_output=True)


def certify(serial):
    openssl("req -newkey rsa:2048 -nodes -keyout node.key -out csr -subj /CN=node -addext subjectAltName=IP:127.0.0.1")
    openssl(f"x509 -req -in csr -CA ca.crt -CAkey ca.key -set_serial {serial} -copy_extensions copy -out node.crt")


def connect(node, timeout=5):
    return http.client.HTTPSConnection("127.0.0.1", HTTP[node], timeout=timeout, context=TLS)


def request(node, path, body=None, bearer=None, headers={}, method=None):
    connection = connect(node)
    body = json.dumps(body) if isinstance(body, dict) else body
    credentials = {"Authorization": "Bearer " + (bearer or ADMIN)} if bearer != "" else {}
    connection.request(method or ("POST" if body else "GET"), path, body, {**credentials, **headers})
    return connection.getresponse()


def status(*arguments, **options):
    try:
        return request(*arguments, **options).status
    except (OSError, http.client.HTTPException):
        return 0


def start(node):
    processes[node] = subprocess.Popen(
        [HOME + "/bin/braid", "node", "--cluster", "cluster.yaml", "--name", node, "--data", node],
        env={**os.environ, "BRAID_JAVA_OPTS": "-Xmx384m -XX:ActiveProcessorCount=2"},
        stdout=open(node + ".log", "a"), stderr=subprocess.STDOUT)


def ready():
    return eventually(lambda: all(status(node, "/ready") == 200 for node in A + B), 180)


def console():
    for line in request("a-1", WINDOWS):
        if line.startswith(b"data:"):
            data = json.loads(line[5:])
            if "window" in data:
                arrived[data["window"]] = now() - 1000 * (data["window"] + 1), data
            else:
                statuses.append(data)


def window(number, seconds=30):
    return eventually(lambda: arrived.get(number), seconds) or (-1, {})


def one_row(node="a-1", **options):
    return status(node, BATCHES, {"source": "once", "rows": [{"v": 1}]}, **options)


class Probe:
    """Sends empty batches to one node until it is stopped."""

    def __init__(self, name, node):
        self.name, self.node, self.until, self.running, self.last = name, node, now(), True, False
        spawn(self.run)

    def run(self):
        begin = self.until - 1
        while self.running:
            self.running = not self.last
            batch = {"source": self.name, "from": begin, "until": self.until, "rows": [], "last": not self.running}
            if status(self.node, BATCHES, batch) != 200:
                return
            time.sleep(0.25 - time.time() % 0.25)
            begin, self.until = self.until, now()


def mid_window():
    time.sleep(1.4 - time.time() % 1)
    return now() // 1000


def graces():
    def waited(name, number, wanted, missing):
        delay, data = window(number)
        check(f"a site waits {name}, and no longer", wanted - 1000 * (wanted > GRACE) <= delay <= wanted + SLACK
              and data["missing_sources"] == missing, f"{delay} ms for {wanted}, {data.get('missing_sources')} missing")

    probes = [Probe(f"p{index}", B[index % 3]) for index in range(3)] + [Probe(f"q{index}", "b-1") for index in range(5)]
    time.sleep(15)
    number, probes[0].running = mid_window(), False
    waited("`grace` for one source", number, GRACE, 1)
    time.sleep(3)
    number = mid_window()
    kill("b-3")
    waited("`failover_grace` for the source of a dead node", number, FAILOVER, 1)
    start("b-3")
    ready()
    time.sleep(15)
    number = mid_window()
    statuses.clear()
    for probe in probes:
        probe.running = False
    waited("`outage_grace` for all its sources", number, OUTAGE, 6)
    check("`waiting_for` names that site", any(s["stale"] and s["waiting_for"] == ["b"] for s in statuses))

    probes = [Probe(f"r{index}", B[index % 3]) for index in range(4)]
    time.sleep(6)
    number = mid_window()
    for probe in probes:
        probe.last = True
    delay = max(window(number)[0], window(number + 1)[0])
    check("nobody waits for sources that sent `last`", 0 <= delay < GRACE, f"{delay} ms")

    probe = Probe("s", "b-1")
    time.sleep(6)
    number, probe.running = mid_window(), False
    time.sleep(1)
    released = operate("site release b").returncode
    check("`site release` ends the wait", released == 0 and 0 <= window(number)[0] < OUTAGE - 1000, f"{window(number)[0]} ms")


def odd_rows():
    number = mid_window()
    rows = [{"ts": number * 1000, "v": 0}, {"ts": number * 1000, "v": 2**62}, {"ts": number * 1000, "v": 4}]
    status("a-1", BATCHES, {"source": "odd", "rows": rows})
    got = window(number)[1].get("rows")
    check("a zero divisor and an overflow give null", got == [{"n": 3, "quotients": 25, "square": 16}], got)


def refusals():
    body = {"source": "bad", "rows": [{"v": 1}]}
    for wanted, cause, path, content, headers in (
            (400, "deep nesting", BATCHES, '{"source": "bad", "rows": [' + "[" * 100_000, {}),
            (404, "an unknown stream", "/v1/streams/none/batches", body, {}),
            (415, "compression", BATCHES, body, {"Content-Encoding": "gzip"}),
            (421, "another site's batch", BATCHES + "?site=b", body, {}),
            (431, "long headers", BATCHES, body, {"X-Long": "x" * 9000})):
        reply = request("a-1", path, content, headers=headers)
        check(f"{wanted} for {cause}", reply.status == wanted and "error" in json.load(reply), reply.status)
    time.sleep(2)
    span = f"{BATCHES}?from={now() // 1000 - 10}&to={now() // 1000 - 1}"
    exports = [request(node, span) for node in ("a-1", "b-1")]
    check("they saved nothing", all(reply.status == 200 and b'"bad"' not in reply.read() for reply in exports))


def roles():
    span = f"{BATCHES}?from={now() // 1000 - 5}&to={now() // 1000 - 4}"
    for role, wanted in (("ingest", "YNNNNNN"), ("read", "NYYYYNN"), ("analyst", "NYYYYYN"), ("admin", "YYYYYYY"),
                         ("read --site a", "NYNNNNN"), ("read --site b", "NNNNNNN"), ("ingest --site b", "NNNNNNN")):
        bearer = token(role)
        got = [one_row(bearer=bearer)] + [status("a-1", path, bearer=bearer) for path in (span, WINDOWS, "/v1/status", "/metrics")]
        got.append(status("a-1", "/v1/explain", "CREATE QUERY x AS SELECT COUNT(*) AS n FROM m;", bearer))
        got.append(status("a-1", "/v1/revocations", {"token": "nobody"}, bearer))
        check(f"the role `{role}`", got == [200 if letter == "Y" else 403 for letter in wanted], got)
    check("a token in the address is not accepted", status("a-1", "/v1/status?token=" + ADMIN, bearer="") == 401)


def end_of(reply):
    return next((now() for line in reply if line.startswith(b"event: end")), 0)


def tokens():
    bearer, made = token("read --expires 6s"), now()
    ended = end_of(request("a-2", WINDOWS, bearer=bearer))
    check("expiry ends a stream", 3000 < ended - made < 7300 and status("a-2", WINDOWS, bearer=bearer) == 401, f"{ended - made} ms")
    bearer = token("read --name gone")
    reply = request("a-2", WINDOWS, bearer=bearer)
    operate("revoke gone")
    revoked = now()
    ended = end_of(reply)
    check("revoking ends a stream", ended and ended - revoked < 1300 and status("b-2", "/v1/status", bearer=bearer) == 401)
    backup = operate("catalog backup").stdout
    check("a backup has the SQL and revocations, and no secret",
          "totals" in backup and "gone" in backup and open("cluster.key").read().split()[-1] not in backup)


def certificate():
    def serial(node):
        connection = connect(node)
        connection.connect()
        return connection.sock.getpeercert()["serialNumber"]

    certify(2)
    check("a new certificate is used without a restart", eventually(lambda: all(serial(n) == "02" for n in A + B), 10))
    check("open connections carry on", window(now() // 1000 + 1)[1])


def agent():
    urls = ",".join(f"https://127.0.0.1:{HTTP[node]}" for node in B)
    with open("rows.jsonl", "w") as file:
        file.writelines(json.dumps({"ts": 1799145600000 + 100 * index, "v": 5}) + "\n" for index in range(30))
    with open("agent.token", "w") as file:
        file.write(token("ingest"))
    kill("b-1")
    first = now() // 1000
    options = f"agent --format jsonl --stream m --ca ca.crt --token-file agent.token --spool spool --to {urls} rows.jsonl"
    sent = subprocess.run([HOME + "/bin/braid", *options.split(), "--columns", "ts TIMESTAMP NOT NULL, v BIGINT"], capture_output=True)
    counted = sum(window(number)[1]["rows"][0]["n"] for number in range(first, now() // 1000 + 2))
    check("the agent's rows count once, with `--ca` and a node down", sent.returncode == 0 and counted == 30, counted)
    start("b-1")
    ready()


def expiry():
    reply = request("a-3", f"{WINDOWS}?from={min(arrived)}")
    check("an expired window gets 410", reply.status == 410 and "oldest_window" in json.load(reply), reply.status)
    check("so does an expired export", status("a-3", f"{BATCHES}?from={min(arrived)}&to={min(arrived)}") == 410)


def secret():
    global ADMIN
    old, new, old_token = open("cluster.key").read(), braid("keygen").stdout, ADMIN
    first = now() // 1000
    for keys in (old + new, new + old, new):
        with open("next.key", "w") as file:
            file.write(keys)
        os.rename("next.key", "cluster.key")
        time.sleep(6)
        ADMIN = token("admin")
    check("the old secret's tokens stop working", all(status(n, "/v1/status", bearer=old_token) == 401 for n in A + B))
    check("batches are saved under the new one", one_row("b-2") == 200)
    check("no window was late while both secrets were accepted", all(not window(n, 1)[1].get("late", True) for n in range(first, first + 11)))
    goal = now() // 1000
    check("windows flow under the new one", any(line.startswith(b"id: %d" % goal) for line in request("a-1", f"{WINDOWS}?from={goal}")))


os.makedirs(WORK)
os.chdir(WORK)
openssl("req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.crt -subj /CN=authority")
certify(1)
TLS = ssl.create_default_context(cafile="ca.crt")
sites = [{"name": nodes[0][0], "region": "home", "streams": ["m"], "consoles": nodes is A,
          "nodes": [{"name": n, "peer": f"127.0.0.1:{PEER[n]}", "http": f"127.0.0.1:{HTTP[n]}"} for n in nodes]} for nodes in (A, B)]
cluster = {"secret_file": "cluster.key", "tls": {"certificate": "node.crt", "key": "node.key"}, "sql": ["m.sql"],
           "retention": "60s", "sites": sites}
for name, content in (("cluster.key", braid("keygen").stdout), ("m.sql", SQL), ("cluster.yaml", json.dumps(cluster))):
    with open(name, "w") as file:
        file.write(content)
ADMIN = token("admin")
try:
    for node in A + B:
        start(node)
    check("the nodes get ready", ready())
    spawn(console)
    time.sleep(5)
    for step in (odd_rows, refusals, roles, tokens, certificate, graces, agent, expiry, secret):
        step()
    check("no node exited by itself", all(process.poll() is None for process in processes.values()))
finally:
    for node in processes:
        kill(node)
print("broken:", failures or "nothing")
sys.exit(bool(failures))
