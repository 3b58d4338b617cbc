"""Records receipts, versions of queries and what consoles get, and judges every window by rig/drawn.py."""
import collections, concurrent.futures, functools, http.client, json, multiprocessing, os, random, re, time
from decimal import Decimal

from .drawn import Columns, as_json, drawn_row
from .script import conclude, eventually, need, now, say, spawn, this_window

FLAGS = ("partial", "left_out_sites", "missing_sources", "more_rows")


class Recorder:
    def __init__(self, c, consoles=2, replays=True):
        self.c, self.consoles, self.is_over, self.tally = c, consoles, False, collections.Counter()
        self.replays, self.expired = replays, collections.defaultdict(set)
        self.has_expired = lambda node, window: False  # Whether a console may rightly get 410 for that window.
        self.versions = collections.defaultdict(list)  # The query, its first window, and the first window that an earlier try may have had.
        self.receipts, self.open, self.seen, self.ends, self.guesses, self.wrong, self.texts = {}, set(), {}, {}, {}, [], {}

    def send(self, site, batch, turn=0):
        nodes, body, token = self.c.at[site], as_json({**batch, "site": site}), object()
        self.open.add(token)
        while (reply := self.c.post(nodes[turn % len(nodes)], body, "m", timeout=2 + len(body) / 1e5))[0] in (0, 429, 503):
            turn += 1
            time.sleep(0.05)
        status, receipt = reply
        self.tally[f"status {status}"] += 1
        if status == 200:
            earlier = self.receipts.setdefault((batch["source"], batch["from"], hash(body)), (site, batch, receipt, now()))[2]
            if receipt["saved"] != len(batch["rows"]) or earlier["late_windows"] != receipt["late_windows"]:
                self.wrong.append(f"receipts {earlier} and {receipt} for {body[:100]}")
        elif status != 409:
            say("refused:", status, receipt)
        self.open.discard(token)
        return receipt

    def probe(self, r, site, source, rows_a_second, wild):
        """A sound source, which sends one batch at a time."""
        until, last = now(), False
        awaited = self.send(site, {"source": source, "from": until - 1, "until": until, "rows": []})["open_from"]
        while not last:
            time.sleep(0.4)
            begin, until, last = until, now(), self.is_over
            rows = [{"ts": r.randrange(begin, until), **drawn_row(r, wild)} for _ in range((until - begin) * rows_a_second // 1000)]
            self.send(site, {"source": source, "from": begin, "until": until, "rows": [row for row in rows if row["ts"] >= awaited], "last": last}, r.randrange(3))

    def adopt(self, name, query):
        first = self.c.must("queries/" + name)["first_window"]
        self.note(name, query, first, first)

    def apply(self, queries):
        script, began, tries = "".join("CREATE OR REPLACE " + query.text(name) for name, query in queries.items()), this_window(), 0
        while (reply := self.c.call(random.choice(self.c.nodes), "/v1/queries", script, 60))[0] in (0, 429, 503):
            tries += 1
            time.sleep(0.5)
        if reply[0] != 200:
            return say("not applied:", str(reply)[:300], script[:300])
        for made in reply[1]["queries"]:
            self.note(made["name"], queries[made["name"]], made["first_window"], began - 60 if tries else made["first_window"])

    def note(self, name, query, first, earliest):
        self.versions[name].append((query, first, earliest))
        if len(self.versions[name]) == 1:
            sites = [site for site in self.c.at if self.c.site(site)["consoles"]]
            for site in random.sample(sites, min(self.consoles, len(sites))):
                spawn(self.listen, random.choice(self.c.at[site]), name, first)

    def listen(self, node, name, first):
        events, expired = self.seen.setdefault((name, node), []), self.expired[name, node]
        wanted = lambda: max([first - 1, *expired, *(event[0] for event in events[-1:])]) + 1

        def end(text):
            oldest = json.loads(text).get("oldest_window", 0)
            if oldest > wanted() and self.has_expired(node, oldest - 1):
                expired.update(range(wanted(), oldest))
            else:
                self.ends[name, node] = text

        while (name, node) not in self.ends:
            try:
                reply, kind = self.c.request(node, f"/v1/queries/{name}/windows?from={wanted()}", timeout=20), None
                if reply.status == 410:
                    end(reply.read())
                for line in reply if reply.status == 200 else []:
                    if line.startswith(b"event:"):
                        kind = line[6:].strip()
                    elif line.startswith(b"data:") and line.endswith(b"\n") and kind == b"end":
                        end(line[5:])
                    elif line.startswith(b"data:") and line.endswith(b"\n") and kind == b"window":
                        text = re.sub(rb'"late": ?(true|false),', b"", line[5:], 1)
                        events.append((int(re.search(rb'"window": ?(\d+)', text)[1]), self.texts.setdefault(text, text), now()))
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(0.7)

    def note_guesses(self):
        for node, process in list(self.c.processes.items()):
            page = str(self.c.call(node, "/metrics", timeout=2)[1])
            self.tally["looks at a node with paused queries"] += bool(re.search(r"^braid_queries_paused [1-9]", page, re.M))
            self.tally.update("warning " + code for code in re.findall(r'^braid_warning\{code="(.*)"\} [1-9]', page, re.M))
            for labels, count in re.findall(r"^braid_guesses_total\{(.*)\} (\S+)", page, re.M):
                self.guesses[process.pid, " ".join(re.findall(r'(?:stage|outcome)="(\w+)"', labels))] = int(float(count))

    def restart_the_dead(self):
        for node, code in self.c.exited().items():
            self.wrong.append(f"{node} ended by itself with {code}: {self.c.log(node)[-600:]}")
            self.c.start(node)

    def finish(self, threads):
        self.is_over, self.ended, last = True, now(), this_window()
        for name, versions in list(self.versions.items()) if self.replays else []:  # One more console replays each query from its start.
            others = [node for site in self.c.file["sites"] if site["consoles"] for node in self.c.at[site["name"]] if (name, node) not in self.seen]
            spawn(self.listen, random.choice(others), name, versions[0][1])
        for thread in threads:
            thread.join(100)
        self.restart_the_dead()
        need(eventually(lambda: not self.open, 100), "some batches never got an answer")
        behind = lambda: [key for key, events in list(self.seen.items()) if key not in self.ends and (not events or events[-1][0] < last)]
        if not eventually(lambda: not behind(), 150):
            self.wrong.append(f"these never reached {last}: {[(key, self.seen[key][-1:] and self.seen[key][-1][0]) for key in behind()][:8]}; {self.c.problems()}")
        self.wrong += [f"{key} ended: {end}" for key, end in self.ends.items()]
        self.note_guesses()
        for (_, labels), count in self.guesses.items():
            self.tally[labels] += count
        say("exceptions in the logs:", collections.Counter(re.sub(r"\d+", "N", line)[-160:] for line in self.c.logged("Exception") + self.c.logged("Error")).most_common(6))
        self.c.stop()
        self.seen = {key: list(events) for key, events in self.seen.items()}
        self.judge()
        say(dict(sorted(self.tally.items())))
        for line in self.wrong[:25]:
            say("WRONG", line[:1500])
        conclude(self.wrong and f"{len(self.wrong)} things were wrong")

    def judge(self):
        global judged
        self.rows, self.late, spans = collections.defaultdict(list), collections.defaultdict(list), collections.defaultdict(list)
        for site, batch, receipt, at in self.receipts.values():
            spans[batch["source"]].append((batch["from"], batch["until"]))
            for row in batch["rows"]:
                w, row = row["ts"] // 1000, {**row, "source": batch["source"], "site": site, "region": self.c.site(site)["region"], "receipt": at}
                (self.late if w in receipt["late_windows"] else self.rows)[site, w].append(row)
        for source, its in spans.items():
            its.sort()
            self.wrong += [f"overlapping batches of {source} have receipts: {x}, {y}" for x, y in zip(its, its[1:]) if y[0] < x[1]]
        self.tally.update({"rows": sum(map(len, self.rows.values())), "late rows": sum(map(len, self.late.values()))})
        self.copies, delays = collections.defaultdict(dict), []
        for (name, node), events in self.seen.items():
            first = self.versions[name][0][1]
            expired = self.expired[name, node]
            self.tally["expired windows"] += len(expired)
            if [event[0] for event in events] != [w for w in range(first, first + len(events) + len(expired)) if w not in expired]:
                self.wrong.append(f"{name} at {node} has a gap or a repeat")
            for w, text, at in events:
                delays += [at - 1000 * w - 1000] * (at < self.ended)
                self.tally["copies compared"] += name in self.copies[w]
                if (other := self.copies[w].setdefault(name, text)) != text:
                    self.wrong.append(f"consoles differ on {name} in {w}: {text[:300]} and {other[:300]}")
        self.tally["median delay"] = sorted(delays)[len(delays) // 2]
        judged = self
        with concurrent.futures.ProcessPoolExecutor(min(12, len(os.sched_getaffinity(0))), multiprocessing.get_context("fork")) as pool:
            found = collections.defaultdict(list)
            for outcomes in pool.map(judge_window, sorted(self.copies), chunksize=8):
                for name, outcome, words in outcomes:
                    self.tally[outcome] += 1
                    if words:
                        found[name].append(words)
        self.wrong += [f"{len(its)} windows, first {its[0]}" for its in found.values()]

    @functools.lru_cache(1000)
    def columns(self, site, w, late=False):
        return Columns((self.late if late else self.rows).get((site, w), []))

    def difference(self, name, query, event):
        """What is wrong with an event, or None if the record can't tell."""
        w, sites = event["window"], [site for site in self.c.at if site not in event.get("left_out_sites", [])]
        if hasattr(query, "judge"):
            return query.judge(self, event, sites)
        seconds, waits = query.reach(w), any("lateness" in option for option in query.options)
        if waits and any(row["receipt"] > 1000 * (s + 8) for site in sites for s in seconds for row in self.late.get((site, s), [])) or "more_rows" in event:
            return None
        starts = range(len(seconds) + 1) if event.get("partial") and query.shape != "long" else [0]
        found = [query.difference(query.answer([self.columns(site, s, late) for site in sites for s in seconds[start:] for late in {False, waits}
                                                if (site, s) in (self.late if late else self.rows)]), event["rows"]) for start in starts]
        return all(found) and found[0]


def judge_window(w):
    outcomes = []
    for name, text in judged.copies[w].items():
        event, versions = json.loads(text, parse_float=Decimal), judged.versions[name]
        possible = [v for v in versions if v[1] <= w][-1:] + [v for v in versions if v[2] <= w < v[1]]
        found = []
        for query, _, _ in possible:
            try:
                found.append(judged.difference(name, query, event))
            except (ValueError, TypeError, ArithmeticError) as error:
                found.append(f"its columns don't fit: {error!r} {event['rows'][:1]}")
        outcome = "right windows" if False in found else "windows not judged" if None in found else "wrong windows"
        flags = {flag: event[flag] for flag in FLAGS if flag in event}
        outcomes.append((name, outcome, outcome == "wrong windows" and f"{w} {flags}: {found[0][:600]} in {possible[0][0].text(name)}"))
        outcomes += [(name, "drawn readers' " + outcome + " with rows" * bool(event["rows"]), None)] * hasattr(versions[0][0], "input")
        outcomes += [(name, "windows with " + flag, None) for flag in flags if flags[flag]]
    return outcomes
