#!/usr/bin/env python3
"""A reference probe for Braid, with only Python's standard library. docs/sending.md explains its rules.

As a program it reads one JSON row a line, without "ts", and sends each as it comes:

    BRAID_TOKEN=... probe.py SOURCE STREAM URL URL URL <rows.jsonl

BRAID_SITE names the source's site, where the nodes don't show just one.
It keeps unsent batches in memory only, so a probe that is killed loses them.
"""
import concurrent.futures
import decimal
import http.client
import json
import os
import queue
import random
import socket
import sys
import threading
import time
import urllib.parse

BATCH_MS = 250
LONGEST_BATCH_MS = 120_000  # a site refuses one of over 5 minutes
LONGEST_COVERED_GAP_MS = 3_600_000
FAILOVER_MS = 500
OVERDUE_MS = 100  # a heads-up must arrive within the site's grace
MOST_IN_FLIGHT = 4
HEDGES_PER_RECEIPT = 0.1  # more would keep a busy site from catching up
MOST_WAITING = 14_400  # an hour of batches
TRIO_CHECK_SECONDS = 60
COMPLAINT_SECONDS = 5
TIMEOUT_SECONDS = 3
SLOWEST_BYTES_PER_SECOND = 4000
# A proxy has several nodes behind one address.
REFUSALS_IN_A_ROW = 20
PROXY_RETRIES = 5
MOST_COPIES_AT_A_PROXY = 7
QUICK_RECEIPT_SECONDS = 0.1


def now_ms():
    return time.time_ns() // 1_000_000


def to_json(value):
    """As json.dumps, but a Decimal that a column could hold keeps every digit."""
    if isinstance(value, decimal.Decimal) and value.is_finite() and abs(value.adjusted()) < 20 and len(str(value)) < 40:
        return str(value)
    if isinstance(value, dict):
        return "{" + ", ".join(f"{json.dumps(str(name))}: {to_json(field)}" for name, field in value.items()) + "}"
    return json.dumps(value, allow_nan=False, default=decimal.Decimal.__float__)


class Node:
    def __init__(self, url):
        self.url = urllib.parse.urlsplit(url)
        self.idle = queue.SimpleQueue()
        self.not_before = 0.0

    def request(self, method, path, body, headers, patience=TIMEOUT_SECONDS):
        """Returns the status (0 for no reply, and 408 if it took too long) and the reply. After a failure the node is left alone for a while."""
        secure = self.url.scheme == "https"
        try:
            connection = self.idle.get_nowait()
        except queue.Empty:
            connection = (http.client.HTTPSConnection if secure else http.client.HTTPConnection)(self.url.netloc, timeout=TIMEOUT_SECONDS)
        pause, connected = 0.2, False
        try:
            if not connection.sock:
                connection.connect()
            connection.sock.settimeout(patience)
            connected = True
            connection.request(method, self.url.path.rstrip("/") + path, body, headers)
            response = connection.getresponse()
            pause = float(response.getheader("Retry-After", pause))
            status, reply = response.status, json.loads(response.read() or "{}")
            reply["headers"] = response.headers
            if 400 <= status < 500 and not isinstance(reply.get("error"), str):
                raise ValueError(f"{status}, but not from a Braid node; look at the proxy in between")
            self.idle.put(connection)
        except (OSError, ValueError, TypeError, http.client.HTTPException) as error:
            connection.close()
            self.idle = queue.SimpleQueue()  # the others may be dead too, and each would cost a timeout
            status, reply = 408 if connected and isinstance(error, socket.timeout) else 0, {"error": str(error), "headers": {}, "unsent": not connected}
        if status != 200:
            self.not_before = time.monotonic() + pause + random.uniform(0, 0.1)
        return status, reply


class Probe:
    def __init__(self, source, stream, urls, token, site=None):
        self.source, self.path = source, f"/v1/streams/{urllib.parse.quote(stream)}/"
        self.given = self.nodes = [Node(url) for url in random.sample(urls, len(urls))]  # the preferred one first
        if len(urls) == 1:  # It may be a proxy, which takes a second request to another node.
            self.given.append(Node(urls[0]))
        self.headers = {"Authorization": f"Bearer {token}", "Braid-Span-Ms": str(BATCH_MS)}
        if len(urls) > 1:
            self.headers["Braid-Failover-Ms"] = "0"  # its heads-ups ask for time when it needs some
        self.trio_check_at = self.complain_at = self.saved_asked_at = 0.0
        self.receipt_seconds, self.hedge_budget = FAILOVER_MS / 1000, MOST_IN_FLIGHT
        self.failures = self.refusals_in_a_row = self.saved_bytes = 0
        self.lock, self.joined, self.stopping = threading.Lock(), threading.Event(), threading.Event()
        self.slow_upload = threading.Lock()
        self.site = site or self.find_site()  # raises ValueError if it must be named
        self.rows, self.start, self.newest = [], now_ms() - 1, 0
        self.waiting, self.unsaved = queue.Queue(MOST_WAITING), {}
        self.cut()
        for work in [self.keep_cutting] + [self.keep_telling] * (len(urls) > 1) + [self.keep_sending] * MOST_IN_FLIGHT:
            threading.Thread(target=work, daemon=True).start()
        self.joined.wait(5)  # until then the site doesn't wait for this source, and its rows could be late

    def add(self, row):
        """Raises TypeError or ValueError for a row that JSON can't carry, which would otherwise cost its whole batch."""
        with self.lock:
            self.newest = max(now_ms(), self.start, self.newest)
            self.rows.append((self.newest, to_json({**row, "ts": self.newest})))

    def close(self):
        """Tells the site not to wait, and returns once every batch is saved or refused."""
        self.cut(last=True)
        self.waiting.join()

    def keep_cutting(self):
        while not self.stopping.wait((BATCH_MS - now_ms() % BATCH_MS) / 1000):
            self.cut()

    def cut(self, last=False):
        """Batches cover time without gaps, even when they are empty."""
        with self.lock:
            if self.stopping.is_set():
                return
            if last:
                self.stopping.set()
            until = max(now_ms(), self.newest + 1, self.start + 1)
            while self.start < until:  # more than once only after a sleep or a step of the clock
                self.start = max(self.start, min([until - LONGEST_COVERED_GAP_MS] + [ts for ts, _ in self.rows[:1]]))
                end = min(until, self.start + LONGEST_BATCH_MS)
                rows = [(ts, text) for ts, text in self.rows if ts < end]
                self.unsaved[self.start] = end
                self.waiting.put(({"source": self.source, "from": self.start, "until": end, "last": last and end == until}, rows))
                self.rows, self.start = self.rows[len(rows):], end

    def keep_telling(self):
        """Sends one heads-up for each ended window that needs a batch whose receipt is overdue."""
        told, spares = None, {}
        while True:
            time.sleep(0.02)
            now = now_ms()
            start, until = next(iter(self.unsaved.copy().items()), (now, now))
            ended = now - now % 1000
            if self.site and now >= until + OVERDUE_MS and start < ended and ended != told:
                told = ended
                body = json.dumps({"source": self.source, "until": ended, "failover_ms": FAILOVER_MS}).encode()
                for node in self.nodes:  # On connections of their own, so that a failure holds back no batch.
                    spare = spares.setdefault(node.url, Node(node.url.geturl()))
                    threading.Thread(target=self.tell, args=(spare, body), daemon=True).start()

    def tell(self, node, body):
        if node.request("POST", self.path_of("pending"), body, self.headers)[0] == 0:  # an idle connection may have ended
            node.request("POST", self.path_of("pending"), body, self.headers)

    def keep_sending(self):
        while True:
            batch, rows = self.waiting.get()
            body = json.dumps(batch)[:-1] + ', "rows": [' + ", ".join(text for _, text in rows) + "]}"
            status, reply = self.deliver_patiently(body.encode())
            del self.unsaved[batch["from"]]
            if status == 200 and reply["open_from"] <= batch["until"]:
                self.joined.set()
            late = any(ts // 1000 in reply.get("late_windows", []) for ts, _ in rows)
            if status != 200 or late or reply.get("rejected"):
                self.failures += 1
                print(f"probe: some rows count in no result: {status} {reply}", file=sys.stderr)
            self.waiting.task_done()

    def deliver_patiently(self, body):
        """Large batches that time out may be filling the link. They then go one at a time, and get ever longer."""
        try:
            while not self.site:
                time.sleep(0.2)
                if found := self.find_site():
                    self.site = found
                if not self.site and time.monotonic() >= self.complain_at:
                    self.complain_at = time.monotonic() + COMPLAINT_SECONDS
                    print("probe: still asking the nodes for their site", file=sys.stderr)
        except ValueError as error:
            return 421, {"error": str(error)}
        patience, in_doubt = TIMEOUT_SECONDS, set()
        outcome = self.deliver(body, patience, in_doubt)
        if outcome:
            return outcome
        with self.slow_upload:
            while not outcome:
                patience *= 2
                outcome = self.deliver(body, patience, in_doubt)
        return outcome

    def deliver(self, body, patience, in_doubt):
        """Asks one node, a second if that is slower than usual or fails, and more only at a proxy.

        Early hedges have a budget. The one that keeps the declared failover time needs none.
        Returns None if the body may need more patience. `in_doubt` has the addresses that may still hold a request for it.
        """
        replies, asked, failing = queue.SimpleQueue(), {}, set()
        tried, refusing, blaming, verdict = set(), set(), set(), None
        began, retries, ahead = time.monotonic(), 0, False
        while True:
            now = time.monotonic()
            free = [node for node in self.nodes if node not in asked and node.not_before <= now]
            # A second copy to the same address would only jam a narrow link, unless a later request has passed this one.
            free = [node for node in free if all(node.url != other.url or at < self.saved_asked_at for other, at in asked.items())]
            if free and len(asked) < 2 and all(now - at >= self.hedge_seconds() for at in asked.values()):
                self.hedge_budget = max(0, self.hedge_budget - len(asked))
                asked[free[0]] = now
                threading.Thread(target=self.ask, args=(free[0], body, patience, replies), daemon=True).start()
            elif not tried and self.may_ask_proxy_again(asked, body, now):
                spare = Node(self.given[0].url.geturl())
                asked[spare] = now
                threading.Thread(target=self.ask, args=(spare, body, patience, replies), daemon=True).start()
            try:
                node, status, reply = replies.get(timeout=0.02)
            except queue.Empty:
                continue
            took, headers = time.monotonic() - asked.pop(node), reply.pop("headers")
            tried.add(node)
            if status == 200:
                self.refusals_in_a_row, self.saved_asked_at = 0, max(self.saved_asked_at, time.monotonic() - took)
                self.receipt_seconds += (took - self.receipt_seconds) / 4
                self.saved_bytes = len(body)
                if "mark" in reply:  # lets a site whose disks have gone back notice that
                    self.headers = {**self.headers, "Braid-Mark": reply["mark"]}
                self.hedge_budget = min(MOST_IN_FLIGHT, self.hedge_budget + HEDGES_PER_RECEIPT)
                self.nodes = sorted(self.nodes, key=lambda other: other is not node)
                if reply.get("ingest") and now >= self.trio_check_at:
                    self.trio_check_at = now + TRIO_CHECK_SECONDS
                    threading.Thread(target=self.move_to, args=(reply["ingest"], node.url.scheme), daemon=True).start()
                return status, reply
            refused = 400 <= status < 500 and status not in (408, 429)
            if not refused and not reply.get("unsent"):
                in_doubt.add(node.url)
            elif refused and self.given[0].url != self.given[-1].url:  # at a proxy, another node may have answered
                in_doubt.discard(node.url)
            ahead = ahead or (status == 422 and "ahead of" in reply.get("error", ""))
            # A request that arrives when the batch no longer is ahead of the site's clock saves it.
            final = not (ahead and (asked or in_doubt))
            if status in (409, 422) and "Braid-Batch-Format" in headers:  # the whole trio's word
                verdict = status, reply
            if verdict and final and tried.issuperset(self.given):
                return verdict
            if refused:
                refusing.add(node)
                self.refusals_in_a_row += 1
                if status in (400, 409, 413, 422):
                    blaming.add(node)
                # One node may have an old catalog or a wrong clock.
                if final and (2 * len(blaming) > len(self.nodes) or (refusing.issuperset(self.given) and self.refusals_in_a_row >= REFUSALS_IN_A_ROW)):
                    return status, reply
            if status != 429 and node.url == self.given[0].url == self.given[-1].url and self.joined.is_set() and retries < PROXY_RETRIES:
                node.not_before, retries = 0.0, retries + 1
            if status not in (429, 503):
                failing.add(node)
            if self.nodes[0] not in self.given and failing.issuperset(self.nodes):
                self.nodes = self.given
            if now >= max(self.complain_at, began + COMPLAINT_SECONDS):
                self.complain_at = now + COMPLAINT_SECONDS
                print(f"probe: still trying after: {status} {reply.get('error')}", file=sys.stderr)
            if status == 408 and patience < len(body) / SLOWEST_BYTES_PER_SECOND:
                self.nodes = sorted(self.nodes, key=lambda other: other is node)
                in_doubt.update(other.url for other in asked)
                return None

    def may_ask_proxy_again(self, asked, body, now):
        """A proxy may pick a silent node many times in a row. Quick receipts for like batches show that the link has room for copies."""
        return (len({node.url for node in self.nodes}) == 1 and 0 < len(asked) < MOST_COPIES_AT_A_PROXY
                and self.receipt_seconds < QUICK_RECEIPT_SECONDS and len(body) <= 2 * self.saved_bytes + 600
                and now - max(asked.values()) >= 2 * QUICK_RECEIPT_SECONDS)

    def hedge_seconds(self):
        latest = 0.8 * FAILOVER_MS / 1000
        return min(max(0.05, 3 * self.receipt_seconds), latest) if self.hedge_budget >= 1 else latest

    def find_site(self):
        """A small site's trio has nodes of its neighbour, so a node that lends to another site speaks only together with all the others."""
        nodes = [Node(url.geturl()) for url in {node.url for node in self.given}]
        with concurrent.futures.ThreadPoolExecutor(len(nodes)) as pool:
            replies = list(pool.map(lambda node: node.request("GET", self.path + "site", None, self.headers), nodes))
        answers = [reply for status, reply in replies if status == 200 and "site" in reply]
        sites, borrowers = {reply["site"] for reply in answers}, {site for reply in answers for site in reply.get("lends_to", [])}
        self.refusals_in_a_row = self.refusals_in_a_row + 1 if all(status in (401, 403, 404) for status, _ in replies) else 0
        if self.refusals_in_a_row >= REFUSALS_IN_A_ROW:
            raise ValueError(replies[0][1].get("error"))
        if len(sites) > 1 or (borrowers and len(nodes) == 1):
            raise ValueError(f"these addresses can be those of {' or '.join(sorted(sites | borrowers))}; name the site, as with BRAID_SITE")
        return sites.pop() if sites and (not borrowers or len(answers) == len(nodes)) else None

    def move_to(self, urls, scheme):
        """Moves to the source's own trio if that can be reached from here, which it may not be from behind a proxy."""
        named = [Node(url) for url in random.sample(urls, len(urls)) if url.startswith(scheme + ":")]
        usable = [node for node in named if node.request("GET", "/ready", None, {})[0] in (200, 503)]
        if len(usable) > 1:
            self.nodes = usable

    def ask(self, node, body, patience, replies):
        replies.put((node, *node.request("POST", self.path_of("batches"), body, self.headers, patience)))

    def path_of(self, call):
        return self.path + call + "?site=" + urllib.parse.quote(self.site)


def main():
    if len(sys.argv) < 4 or "BRAID_TOKEN" not in os.environ:
        sys.exit(__doc__)
    try:
        probe = Probe(sys.argv[1], sys.argv[2], sys.argv[3:], os.environ["BRAID_TOKEN"].strip(), os.environ.get("BRAID_SITE"))
    except ValueError as error:
        sys.exit(f"probe: {error}")
    try:
        for number, line in enumerate(sys.stdin.buffer, 1):
            try:
                if line.strip():
                    probe.add(json.loads(line, parse_float=decimal.Decimal))
            except (TypeError, ValueError, ArithmeticError, RecursionError) as error:
                probe.failures += 1
                print(f"probe: skipped line {number}: {error}", file=sys.stderr)
    finally:
        probe.close()
    sys.exit(1 if probe.failures else 0)


if __name__ == "__main__":
    main()
