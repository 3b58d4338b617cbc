#!/usr/bin/env python3
"""What the lab doesn't do in a run of changes.yaml: give the commands, follow a checkpointed table, and record refusals and ends.

    witness.py record PLAN REGION START OUT    on a machine of each region, with the lab's start; Europe's gives the commands
    witness.py judge FILE...                   on all regions' records
"""
import collections, gzip, hashlib, http.client, itertools, json, sys, threading, time

WARM_UP, DURATION = 40, 315
FIRST_WINDOWS = {"newest": -WARM_UP, "steady": -10, "leaving": -10, "changing": 118}
DROPPED = {"leaving", "changing"}
COMMANDS = [
    (-30, "POST", "queries", "newest"),
    (-12, "POST", "queries", "steady-1"),
    (-11, "POST", "queries", "leaving-1"),
    (70, "PUT", "slices/anomalies", {"stage": 2, "zone": "asia", "slices": 3}),
    (96, "PUT", "slices/anomalies", {"stage": 2, "zone": "north_america", "slices": 2}),
    (120, "POST", "queries", "changing-1"),
    (148, "POST", "queries", "changing-2"),
    (175, "DELETE", "queries/leaving", None),
    (275, "DELETE", "queries/changing", None),
]
BROKEN_CONNECTION = (OSError, http.client.HTTPException)


class Witness:
    def __init__(self, plan, region, start):
        self.plan, self.region, self.zero, self.notes = plan, region, start + WARM_UP, []
        self.nodes = {name: url[7:] for _, name, where, url in map(str.split, open(plan + "/nodes.txt")) if where == region}
        self.token = open(plan + "/admin.token").read().strip()

    def note(self, kind, **fields):
        self.notes.append({"kind": kind, "at": round(time.time() - self.zero, 3), **fields})

    def wait_until(self, second):
        time.sleep(max(0, self.zero + second - time.time()))

    def request(self, node, path, method="GET", body=None, timeout=3):
        connection = http.client.HTTPConnection(self.nodes[node], timeout=timeout)
        connection.request(method, "/v1/" + path, body, {"Authorization": "Bearer " + self.token})
        return connection.getresponse()

    def command(self, second, method, path, body):
        """Asks again only when the manual says so: after no answer, 429 or 503."""
        what = f"{method} {path} {body}"
        if isinstance(body, str):
            if not body.endswith("-2"):
                path += f"?from={self.zero + FIRST_WINDOWS[body.split('-')[0]]}"
            body = open(f"{self.plan}/{body}.sql").read()
        elif body:
            body = json.dumps(body)
        self.wait_until(second)
        for node in itertools.cycle(reversed(self.nodes)):
            try:
                reply = self.request(node, path, method, body, 15)
                status, text = reply.status, reply.read().decode()
            except BROKEN_CONNECTION as error:
                status, text = 0, repr(error)
            self.note("command", what=what, given=second, node=node, status=status, text=text[:300])
            if status not in (0, 429, 503):
                return
            time.sleep(0.5)

    def follow(self, node, query):
        following = FIRST_WINDOWS[query]
        self.wait_until(following)
        while True:
            try:
                reply = self.request(node, f"queries/{query}/windows?from={self.zero + following}")
                if reply.status != 200:
                    self.note("refused", node=node, query=query, status=reply.status, text=reply.read().decode(), awaited=following)
                for line in reply:
                    if line.startswith(b"event:"):
                        event = line[6:].strip()
                    elif line.startswith(b"data:") and line.endswith(b"\n") and event == b"window":
                        data = json.loads(line[5:])
                        rows = data["rows"] if query == "newest" else hashlib.sha1(json.dumps(data["rows"]).encode()).hexdigest()[:12]
                        following = data["window"] - self.zero + 1
                        self.note("window", node=node, query=query, window=following - 1, rows=rows)
                    elif line.startswith(b"data:") and event == b"end":
                        return self.note("end", node=node, query=query, text=line[5:].decode().strip())
            except BROKEN_CONNECTION:
                pass
            time.sleep(0.5)

    def export_routes(self):
        """The region's first site has its feed. The lab compares that export with the receipts."""
        reply = self.request(next(iter(self.nodes)), f"streams/route_changes/batches?from={self.zero - WARM_UP}&to={self.zero + DURATION - 1}", timeout=60)
        self.note("export", status=reply.status)
        for batch in map(json.loads, reply):
            rows = [[row["ts"] // 1000 - self.zero, row["prefix"], row.get("origin_as")]
                    for row in batch["rows"] if row["ts"] // 1000 not in batch.get("late_windows", [])]
            self.note("routes", rows=rows)

    def record(self, out):
        jobs = [(self.follow, (node, query)) for node in self.nodes for query in FIRST_WINDOWS]
        jobs += [(self.command, command) for command in COMMANDS if self.region == "europe"]
        for job, arguments in jobs:
            threading.Thread(target=job, args=arguments, daemon=True).start()
        self.wait_until(DURATION + 5)
        try:
            self.export_routes()
        finally:
            with gzip.open(f"{out}/witness-{self.region}.json.gz", "wt") as file:
                json.dump({"nodes": list(self.nodes), "notes": list(self.notes)}, file)


def table_by_window(batches):
    rows, table, answers = collections.defaultdict(lambda: collections.defaultdict(list)), {}, {}
    for window, prefix, origin in (row for batch in batches for row in batch["rows"]):
        rows[window][prefix].append(origin)
    for window in range(-WARM_UP, DURATION):
        origins = [origin for _, origin in table.values() if origin is not None]
        answers[window] = [{"prefixes": len(table), "changes": sum(n for n, _ in table.values()) or None, "origins": sum(origins) if origins else None}]
        for prefix, seen in rows[window].items():
            table[prefix] = len(seen), max((origin for origin in seen if origin is not None), default=None)
    return answers


def judge(files):
    records, notes, broken = [json.load(gzip.open(file)) for file in files], collections.defaultdict(list), []
    nodes = [node for record in records for node in record["nodes"]]
    for note in (note for record in records for note in record["notes"]):
        notes[note["kind"]].append(note)

    def check(promise, held, detail=""):
        print("ok    " if held else "BROKEN", promise, str(detail)[:600])
        broken.extend([] if held else [promise])

    for (what, given), tries in sorted(grouped(notes["command"], "what", "given").items(), key=lambda item: item[0][1]):
        # A drop whose answer was lost may have gone through. The streams' ends show whether it did.
        accepted = (200, 404) if what.startswith("DELETE") and len(tries) > 1 else (200,)
        check(f"at {given} s, {what}", tries[-1]["status"] in accepted, ([t["status"] for t in tries], tries[-1]["at"], tries[-1]["text"][:150]))
    streams, right = grouped(notes["window"], "node", "query"), table_by_window(notes["routes"])
    for query, first in FIRST_WINDOWS.items():
        got = [[note["window"] for note in streams[node, query]] for node in nodes]
        check(f"{query} comes once and in order at {len(nodes)} nodes", all(w and w == list(range(first, first + len(w))) for w in got))
        lasts, ends = collections.Counter(w[-1] for w in got if w), [note for note in notes["end"] if note["query"] == query]
        if query in DROPPED:
            check(f"{query} ends at one window everywhere", len(lasts) == 1 and len(ends) == len(nodes), (lasts, collections.Counter(e["text"] for e in ends)))
        else:
            check(f"{query} runs to the end", not ends and min(lasts, default=0) >= DURATION - 1, (lasts, ends))
    differing = [key for key, copies in grouped(notes["window"], "query", "window").items() if any(c["rows"] != copies[0]["rows"] for c in copies)]
    check(f"all {len(notes['window'])} copies agree", not differing, differing)
    table = [note for note in notes["window"] if note["query"] == "newest" and note["window"] < DURATION]
    wrong = [(note, right[note["window"]]) for note in table if note["rows"] != right[note["window"]]]
    check(f"{len(table)} copies of the table's windows equal the export's", table and not wrong, wrong[:2] or right[DURATION - 1])
    for (query, status), refusals in grouped(notes["refused"], "query", "status").items():
        times = [note["at"] for note in refusals]
        check(f"{query} is refused with {status} only for a while", status in (404, 503), (len(times), min(times), max(times), refusals[-1]["text"]))
    return bool(broken)


def grouped(notes, *fields):
    groups = collections.defaultdict(list)
    for note in notes:
        groups[tuple(note[field] for field in fields)].append(note)
    return groups


if sys.argv[1] == "judge":
    sys.exit(judge(sys.argv[2:]))
Witness(sys.argv[2], sys.argv[3], int(sys.argv[4])).record(sys.argv[5])
