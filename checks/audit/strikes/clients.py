"""Probes and consoles that record all that they send and get, and the checks of that record."""
import collections, http.client, json, random, threading, time

from cluster import check, eventually, now, say, spawn

Sent = collections.namedtuple("Sent", "site stream batch status reply")


class Clients:
    def __init__(self, cluster):
        self.cluster, self.sent, self.seen, self.ends = cluster, [], {}, {}
        self.stopping, self.threads, self.first = threading.Event(), [], now() // 1000
        self.starved = set()
        spawn(self.notice_starvation)

    def notice_starvation(self):
        """A probe that this machine holds up is silent by its own fault."""
        while True:
            before = now()
            time.sleep(0.02)
            if now() - before > 150:
                self.starved.update(range(before // 1000 - 1, now() // 1000 + 2))

    def send(self, site, stream, batch, turn=0, headers={}):
        """Goes round the site's trio until the answer is final."""
        while True:
            node = self.cluster.at[site][turn % 3]
            status, reply = self.cluster.call(node, f"/v1/streams/{stream}/batches", batch, 3.5, headers)
            if status not in (0, 429, 503):
                self.sent.append(Sent(site, stream, batch, status, reply))
                return status, reply
            turn += 1
            time.sleep(0.02 if turn % 3 else 0.3)

    def run(self, job, *arguments):
        self.threads.append(spawn(job, *arguments))

    def probe(self, site, stream, index, make_rows, period=0.2):
        """Keeps the rules: covers all time, and gives each batch to a second node if the first is slow."""
        dice, source, until, last = random.Random(f"{self.cluster.seed}{site}{index}"), f"{site}-p{index}", now(), False
        self.send(site, stream, {"source": source, "from": until - 1, "until": until, "rows": []}, index)
        slots = threading.Semaphore(8)

        def deliver(batch):
            answered = threading.Event()
            for turn in (index, index + 1):
                self.run(lambda turn: (self.send(site, stream, batch, turn), answered.set()), turn)
                if answered.wait(0.4):
                    break
            answered.wait()
            slots.release()

        while not last:
            time.sleep(period)
            slots.acquire()
            begin, until, last = until, min(now(), until + 200_000), self.stopping.is_set()
            rows = [{"ts": dice.randrange(begin, until), **row} for row in make_rows(dice)]
            spawn(deliver, {"source": source, "from": begin, "until": until, "rows": rows, "last": last})
        for _ in range(8):
            slots.acquire()

    def events(self, node, path, headers={}, timeout=5):
        reply = self.cluster.request(node, path, None, timeout, headers)
        if reply.status != 200:
            yield "refused", {"status": reply.status, "error": reply.read().decode()}
        kind = None
        for line in reply:
            if line.startswith(b"event:"):
                kind = line[6:].strip().decode()
            elif line.startswith(b"data:") and line.endswith(b"\n"):
                yield kind, json.loads(line[5:])

    def watch(self, node, query, first=None):
        windows = self.seen[node, query] = []

        def listen():
            while True:
                start = windows[-1]["window"] + 1 if windows else first
                try:
                    for kind, data in self.events(node, f"/v1/queries/{query}/windows" + (f"?from={start}" if start else "")):
                        if kind == "window":
                            windows.append({**data, "got": now()})
                        elif kind == "end" or data.get("status") == 410:
                            say("end of", query, "at", node, data)
                            self.ends[node, query] = data
                            return
                except (OSError, http.client.HTTPException):
                    pass
                time.sleep(0.5)

        spawn(listen)

    def flowing(self, when, nodes=None, queries=None, seconds=120):
        began, goal = time.time(), now() // 1000 + 1

        def behind():
            return {key: (w[-1]["window"] % 100000 if w else None) for key, w in list(self.seen.items())
                    if key[0] in (nodes or self.cluster.processes) and key not in self.ends
                    and (not queries or key[1] in queries) and not (w and w[-1]["window"] >= goal)}

        held = eventually(lambda: not behind(), seconds)
        if not held:
            say(self.cluster.command("why-stale", seconds=5))
        return check("windows flow " + when, held, f"{time.time() - began:.0f} s" if held else behind())

    def stop(self):
        self.stopping.set()
        check("every batch gets a final answer", eventually(lambda: not any(t.is_alive() for t in self.threads)))
        self.flowing("at the end")

    def batches(self, stream):
        """The acknowledged batches of ordinary sources, each once, with their site and late windows."""
        unique = {}
        for s in list(self.sent):
            if s.stream == stream and s.status == 200 and "from" in s.batch:
                unique.setdefault((s.site, *identity(s.batch)), s)
        return list(unique.values())

    def rows(self, stream):
        """The rows that should count, by window."""
        windows = collections.defaultdict(list)
        for s in self.batches(stream):
            for row in s.batch["rows"]:
                if row["ts"] // 1000 not in s.reply["late_windows"]:
                    windows[row["ts"] // 1000].append({**row, "site": s.site, "source": s.batch["source"]})
        return windows

    def judge_order(self):
        gaps = [key for key, w in self.seen.items() if [e["window"] for e in w] != [w[0]["window"] + i for i in range(len(w))]]
        check("windows come once, in order and with no gap", not gaps, gaps or sum(map(len, self.seen.values())))
        copies = collections.defaultdict(set)
        for (_, query), windows in self.seen.items():
            for w in list(windows):
                copies[query, w["window"]].add(json.dumps([w["rows"], w["missing_sources"], w.get("left_out_sites")]))
        differing = [key for key, forms in copies.items() if len(forms) > 1]
        check("all consoles agree", not differing, differing)
        answers = collections.defaultdict(set)
        for s in self.sent:
            if "from" in s.batch:
                answers[(s.site, s.stream, *identity(s.batch))].add((s.status, str(s.reply.get("late_windows"))))
        changed = [(key[:5], forms) for key, forms in answers.items() if len(forms) > 1]
        check("a repeated batch gets the same answer", not changed, changed or len(self.sent))
        refused = [(s.batch["source"], s.status, s.reply) for s in self.sent if "-p" in s.batch["source"] and (s.status != 200 or "rejected" in s.reply)]
        check("no probe's batch is refused", not refused, refused)

    def judge(self, query, expected):
        """`expected` gives the rows of a window's event, as lists of values in any order."""
        events = [w for (_, name), windows in self.seen.items() if name == query for w in list(windows)]
        wrong = {}
        for w in events:
            got, wanted = (sorted(map(list, rows), key=str) for rows in ([r.values() for r in w["rows"]], expected(w)))
            if got != wanted:
                wrong[w["window"]] = ("got", [r for r in got if r not in wanted][:3], "wanted", [r for r in wanted if r not in got][:3])
        check(f"{query} equals the receipts", any(w["rows"] for w in events) and not wrong,
              (len(wrong), sorted(wrong.items())) if wrong else f"{len(events)} windows")

    def judge_lateness(self, steady_window):
        late = sorted({w % 100000 for s in self.sent if s.status == 200 and "-p" in s.batch["source"]
                       for w in s.reply["late_windows"] if w >= steady_window and w not in self.starved})
        check("a source that keeps the rules is never late", not late, late or f"{len(self.starved)} windows excused")

    def export(self, node, stream, first):
        def attempt():
            status, text = self.cluster.call(node, f"/v1/streams/{stream}/batches?from={first}&to={now() // 1000 - 1}", None, 60)
            return status == 200 and [text]
        return [json.loads(line) for line in (eventually(attempt) or [""])[0].splitlines()]

    def judge_export(self, site, stream):
        wanted = collections.Counter((*identity(s.batch), *s.reply["late_windows"]) for s in self.batches(stream) if s.site == site)
        for node in self.cluster.at[site][:3]:
            got = collections.Counter((*identity(b), *b["late_windows"]) for b in self.export(node, stream, self.first - 30))
            check(f"{node} exports just the acknowledged batches of {stream}", got == wanted,
                  ("extra", [k[:3] for k in got - wanted], "lacking", [k[:3] for k in wanted - got]) if got != wanted else len(got))


def identity(batch):
    rows = sorted(json.dumps({k: v for k, v in row.items() if v is not None}, sort_keys=True) for row in batch["rows"])
    return batch["source"], batch["from"], batch["until"], hash(tuple(rows))


def grouped(rows, *keys):
    groups = collections.defaultdict(list)
    for row in rows:
        groups[tuple(row[key] for key in keys)].append(row)
    return groups.items()
