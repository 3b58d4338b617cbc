#!/usr/bin/env python3
"""A customer's page and a staff console in Chromium, over TLS: the form, odd names, two tabs, a lost network, a dead gateway, quotas, and tokens that
expire or are revoked. Each step is checked against docs/console.md and docs/security.md. It takes three minutes."""
from rig.customers import *
from rig.tls import SecureCluster


class Browser:
    def __init__(self):
        key = subprocess.check_output("openssl pkey -in node.key -pubout -outform der | openssl dgst -sha256 -binary | base64", shell=True, text=True).strip()
        self.pipe, theirs = socket.socketpair()
        launch(["sh", "-c", 'exec "$@" 3<&0 4>&0', "sh", need(shutil.which("chromium"), "chromium is not installed"), "--headless", "--no-sandbox", "--disable-gpu",
                "--disable-background-networking", "--remote-debugging-pipe", f"--user-data-dir={WORK}/browser", f"--ignore-certificate-errors-spki-list={key}"],
               "browser.log", stdin=theirs)
        self.pipe.settimeout(60)
        self.unread, self.count, self.errors = b"", 0, []

    def call(self, method, session={}, **params):
        self.count += 1
        self.pipe.sendall(json.dumps({"id": self.count, "method": method, "params": params, **session}).encode() + b"\0")
        while True:
            while b"\0" not in self.unread:
                self.unread += need(self.pipe.recv(1 << 16), "the browser ended")
            text, self.unread = self.unread.split(b"\0", 1)
            message = json.loads(text)
            if message.get("method") == "Runtime.exceptionThrown":
                self.errors.append(str(message["params"]["exceptionDetails"].get("exception"))[:300])
            if message.get("id") == self.count:
                return message.get("result", {})


class Tab:
    def __init__(self, url):
        self.session = browser.call("Target.attachToTarget", flatten=True, **browser.call("Target.createTarget", url="about:blank", newWindow=True))
        browser.call("Runtime.enable", self.session)
        self.open(url)

    def open(self, url):
        browser.call("Page.navigate", self.session, url=url)

    def value(self, expression):
        return browser.call("Runtime.evaluate", self.session, expression=expression, returnByValue=True).get("result", {}).get("value")

    def text(self, selector="body"):
        return " ".join((self.value(f"document.querySelector({json.dumps(selector)})?.innerText") or "").split())

    def click(self, label, rule=None):
        scope = "document" if rule is None else f"[...document.querySelectorAll('.rules tbody tr')].find(row => row.cells[0].textContent == {json.dumps(rule)})"
        script = f"confirm = () => true; [...{scope}.querySelectorAll('a, button')].find(e => e.textContent.trim().startsWith({json.dumps(label)})).click(); true"
        expect(f"a button {label} for {rule!r}", lambda: self.value(script), self.text)

    def fill(self, *texts):
        for place, text in enumerate(texts):
            if text is not None:
                self.value(f"{{ const e = document.querySelectorAll('.rule-form input, .rule-form select')[{place}]; e.value = {json.dumps(text)};"
                           " for (const kind of ['input', 'change']) e.dispatchEvent(new Event(kind)) }")
        self.click("Save")

    def shows(self, words, selector="body", seconds=15):
        expect(f"{words!r} in {selector}", lambda: words in self.text(selector), self.text, seconds)


def expect(what, condition, seen=str, seconds=15):
    began = time.time()
    steps.append(what)
    if not eventually(condition, seconds):
        wrong.append(f"step {len(steps)}: {what}")
        say("WRONG", wrong[-1], "but", str(seen())[:700])
    elif time.time() - began > 5:
        say(f"step {len(steps)}: {what} took {time.time() - began:.0f} s")


def insert(name, until="NULL", threshold=5):
    quoted = name.replace("'", "''")
    c.must("sql", f"INSERT INTO rules (customer, name, kind, prefix, threshold, muted_until) VALUES ('aurora', '{quoted}', 'loss', '10.0.1.0/24', {threshold}, {until})".encode())


own_network()
c = SecureCluster({"ams": 3}, RECIPE, heap="512m").form()
c.probe("ams", rows=20)
c.must("sql", "INSERT INTO holdings VALUES ('aurora', '10.0.0.0/16'), ('boreal', '10.0.0.0/16')")
c.must("sql", "INSERT INTO rules (customer, name, kind, prefix, threshold) VALUES ('boreal', 'of boreal', 'latency', '10.0.0.0/16', 1)")
rules = lambda: {row["name"]: row for row in c.must("tables/rules/rows")["rows"]}
steps, wrong, browser = [], [], Browser()
one = Tab(f"{c.url('ams-1')}/#token={token_of(c, 'aurora')}")
one.shows("Live", ".badge", 60)
two = Tab(c.url("ams-2"))
two.shows("aurora")

for kind, *numbers in ("latency", "1", "1", "2"), ("loss", "5", "1", "3"), ("slower", "900", "1", "3"), ("withdrawn", "2", "1"), ("origin", "4200000000", "2", "1"):
    one.click("New rule")
    one.fill("my " + kind, "10.0.0.0/16", kind, *numbers)
    stored = lambda: [str(value) for value in rules().get("my " + kind, {}).values() if isinstance(value, int)]
    expect("a new rule of the kind " + kind, lambda: stored() == numbers, stored)
    one.shows("Saved my " + kind)
two.shows("my latency", ".alerts")
for prefix, words in ("11.0.0.0/16", "not within"), ("10.0.0.0/25", "no longer prefix"), ("10.0", "is not a prefix"), ("10.0.0.5/24", "10.0.0.5/24"):
    one.click("New rule")
    one.fill("bad", prefix, "loss", "5")
    one.shows(words, ".rule-form .failure")
one.click("Cancel")

ODD = ["it's", 'a "b" \\', "-- x; /*", "<img src=x>", " blank ", "é😀\u2028", "null", "", "1e3"]
for name in ODD:
    insert(name)
insert("for ever", "TIMESTAMP '9999-12-31 00:00:00'")
insert("large", threshold=2**53)
for tab in one, two:
    tab.value("location.reload()")
    time.sleep(1)
    tab.shows("for ever")
for name in ODD + ["large"]:
    before = rules()[name]
    one.click("Mute", name)
    expect(f"muting {name!r}", lambda: (row := rules()[name])["muted_until"] and {**row, "muted_until": None} == before, lambda: one.text(".notice"), 6)
    one.click("Delete", name)
    expect(f"deleting {name!r}", lambda: name not in rules(), lambda: one.text(".notice"), 6)
before = rules()["for ever"]
for tab in one, two:
    tab.click("Edit", "for ever")
one.fill(None, None, None, "7")
expect("an edit keeps a mute", lambda: rules()["for ever"] == {**before, "threshold": 7}, lambda: rules()["for ever"])
two.fill(None, None, None, "8")
two.shows("changed elsewhere")
two.click("Cancel")

ports = "{" + ",".join(map(str, c.ports.values())) + "}"
c.nft(f"table ip cut {{ chain i {{ type filter hook input priority 0; tcp dport {ports} drop; tcp sport {ports} drop; }}; }}")
one.click("Mute", "my latency")
for tab in one, two:
    tab.shows("No gateway answers")
    tab.shows("stale", ".alerts")
one.shows("did not answer", ".notice", 60)
c.heal()
for tab in one, two:
    tab.shows("Live", ".badge", 40)
one.click("Mute", "my latency")
two.shows("muted", ".alerts", 40)

c.kill("ams-1")
time.sleep(6)
one.shows("Live", ".badge")
one.click("Unmute", "my latency")
one.shows("did not answer", ".notice")
c.start("ams-1")
c.ready("ams-1")
one.click("Unmute", "my latency")
one.shows("Unmuted", ".notice")

c.file["tenant_quotas"] = {"rows": len(rules()) - 1, "connections": 1}
c.save()
time.sleep(6)
one.click("New rule")
one.fill("too many", "10.0.0.0/16", "loss", "5")
one.shows("quota", ".rule-form .failure")
one.click("Cancel")
more = [Tab(c.url("ams-1"))]
time.sleep(5)
more.append(Tab(c.url("ams-1")))
more[1].shows("Stale", ".badge")
say("past the quota of connections, a page says:", more[1].text(".cause"))
del c.file["tenant_quotas"]
c.save()
more[1].shows("Live", ".badge", 30)
for tab in more:
    tab.open("about:blank")

two.open(f"{c.url('ams-2')}/#token={token_of(c, 'boreal')}")
for tab in one, two:
    tab.shows("of boreal", ".alerts")
    expect("nothing of the last customer", lambda: "my latency" not in tab.text(), tab.text, 1)
two.click("Sign out")
one.shows("Sign in", seconds=5)
one.open(f"{c.url('ams-1')}/#token={token_of(c, 'aurora', '--expires', time.strftime('%FT%TZ', time.gmtime(time.time() + 12)))}")
one.shows("my latency", ".alerts")
one.shows("The login has ended")
one.open(f"{c.url('ams-1')}/#token={token_of(c, 'aurora')}")
one.shows("my latency", ".alerts")
c.must("revocations", {"token": "aurora"})
one.shows("The login has ended", seconds=5)

one.open(f"{c.url('ams-1')}/#token={c.braid('token', '--role', 'analyst', '--name', 'staff').stdout.strip()}")
for view, words in ("Anomalies", "europe"), ("Network", "ams"), ("SQL", "The script is valid"), ("Queries", "customer_alerts"):
    one.click(view)
    one.shows(words, "main")
one.click("customer_alerts")
one.shows("of boreal")
c.kill("ams-1")
c.must("revocations", {"token": "staff"})
one.shows("Stale", ".badge")
say("with its own node down, a revoked page says:", one.text(".cause"))
expect("no script error", lambda: not browser.errors, lambda: browser.errors, 1)
say(len(steps), "steps")
conclude(wrong)
