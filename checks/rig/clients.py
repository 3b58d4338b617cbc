"""Probes and consoles that record what they send and get."""
import collections, http.client, json, random, time

from .script import eventually, now, spawn, this_window


class Probe:
    """One source that covers all time, and goes round `nodes` (a list that may be edited) until each batch has a final answer."""

    held = False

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
            while self.held:
                time.sleep(0.1)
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


def server_events(reply, **parsing):
    """Yields each event's kind and data."""
    kind = None
    for line in reply:
        if line.startswith(b"event:"):
            kind = line[6:].strip().decode()
        elif line.startswith(b"data:") and line.endswith(b"\n"):
            yield kind, json.loads(line[5:], **parsing)


class Console:
    """Reads one query at one node, and reconnects where it left off, also after an `end` or a refusal."""

    status = end = refusal = None
    stopping = False

    def __init__(self, c, node, query, first=None):
        self.c, self.node, self.query, self.first, self.windows = c, node, query, first, []
        spawn(self.loop)

    def last(self):
        return self.windows[-1]["window"] if self.windows else 0

    def flows(self, seconds=60):
        goal = this_window() + 1
        return eventually(lambda: self.last() >= goal, seconds)

    def loop(self):
        while not self.is_over():
            start = self.last() + 1 if self.windows else self.first
            try:
                reply = self.c.request(self.node, f"/v1/queries/{self.query}/windows" + (f"?from={start}" if start else ""))
                if reply.status != 200:
                    self.take("refusal", (reply.status, reply.read().decode()))
                for kind, data in server_events(reply):
                    if self.stopping:
                        return
                    self.take(kind, {**data, "got": now()})
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(0.5)

    def is_over(self):
        return self.stopping

    def take(self, kind, data):
        if kind == "window":
            self.windows.append(data)
        else:
            setattr(self, kind, data)


class Watch(Console):
    """A console that stops at an `end` or a 410, and keeps the cluster's `ends` and `statuses` up to date."""

    def is_over(self):
        return self.stopping or (self.node, self.query) in self.c.ends

    def take(self, kind, data):
        if kind == "refusal" and data[0] == 410:
            kind, data = "end", json.loads(data[1])
        super().take(kind, data)
        if kind in ("end", "status"):
            (self.c.ends if kind == "end" else self.c.statuses)[self.node, self.query] = data

    def reaches(self, goal, seconds=60):
        """That window's event, or None if it doesn't come."""
        eventually(lambda: self.last() >= goal or self.end, seconds)
        return next((event for event in list(self.windows) if event["window"] == goal), None)


def skim(c, node, query, first=None):
    """Like Cluster.watch, for large results: it notes each window's number, time and size, and parses no rows."""
    windows = c.seen[node, query] = []

    def listen():
        while (node, query) not in c.ends:
            start, parts = windows[-1]["window"] + 1 if windows else first, []
            try:
                reply = c.request(node, f"/v1/queries/{query}/windows" + (f"?from={start}" if start else ""), timeout=20)
                while reply.status == 200 and (part := reply.read1(1 << 20)):
                    parts.append(part)
                    if b"\n" not in part: continue
                    *events, rest = b"".join(parts).split(b"\n\n")
                    parts = [rest]
                    for event in events:
                        if b"event: window" in event[:60]:
                            windows.append({"window": int(event[:100].split(b"id:")[1].split()[0]), "got": now(), "bytes": len(event)})
                        elif b"event: end" in event[:60]:
                            c.ends[node, query] = event
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(0.5)

    spawn(listen)
