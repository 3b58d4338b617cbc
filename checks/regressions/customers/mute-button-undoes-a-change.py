#!/usr/bin/env python3
"""A customer's page is open. A colleague changes one rule and deletes another. Both are then muted on the page, which must undo neither change.
With --control the page is loaded after the changes. Needs chromium."""
from rig.customers import *


class Browser:
    def __init__(self):
        ours, theirs = socket.socketpair()
        launch(["sh", "-c", 'exec "$@" 3<&0 4>&0', "sh", need(shutil.which("chromium"), "chromium is not installed"), "--headless", "--no-sandbox",
                "--disable-background-networking", "--remote-debugging-pipe", f"--user-data-dir={WORK}/browser"], "browser.log", stdin=theirs)
        ours.settimeout(60)
        self.pipe, self.unread, self.count, self.session = ours, b"", 0, {}
        self.session = self.call("Target.attachToTarget", flatten=True, **self.call("Target.createTarget", url="about:blank"))

    def call(self, method, **params):
        self.count += 1
        self.pipe.sendall(json.dumps({"id": self.count, "method": method, "params": params, **self.session}).encode() + b"\0")
        while True:
            while b"\0" not in self.unread:
                self.unread += need(self.pipe.recv(1 << 16), "the browser ended")
            message, self.unread = self.unread.split(b"\0", 1)
            if json.loads(message).get("id") == self.count:
                return json.loads(message).get("result", {})

    def value(self, expression):
        return self.call("Runtime.evaluate", expression=expression).get("result", {}).get("value")


c = Cluster({"ams": 3}, RECIPE).form()
token = token_of(c, "aurora")
c.probe("ams")
c.must("sql", "INSERT INTO holdings VALUES ('aurora', '10.0.0.0/16')")
INSERT = "INSERT INTO rules (customer, name, kind, prefix, threshold) VALUES "
granted(c, token, "sql", INSERT + "('aurora', 'changed', 'loss', '10.0.1.0/24', 5), ('aurora', 'deleted', 'loss', '10.0.2.0/24', 5)")
colleague = lambda: granted(c, token, "sql", INSERT + "('aurora', 'changed', 'loss', '10.0.0.0/16', 20); DELETE FROM rules WHERE name = 'deleted'")
rules = lambda: [(row["name"], row["prefix"], row["threshold"]) for row in granted(c, token, "tables/rules/rows")["rows"]]
button = lambda name: f"[...document.querySelectorAll('.rules tr')].find(row => row.cells[0].textContent == '{name}')?.querySelector('button')"

if CONTROL:
    colleague()
page = Browser()
page.call("Page.navigate", url=f"{c.url('ams-1')}/#token={token}")
need(eventually(lambda: "Mute" in (page.value(button("changed") + "?.textContent") or ""), 60), "the page shows no rule")
if not CONTROL:
    colleague()
before = rules()
time.sleep(10)
page.value(f"{button('changed')}?.click(); {button('deleted')}?.click()")
time.sleep(6)
after = rules()
say("before muting", before, "and after", after)
conclude(after != before and f"muting turned the rules {before} into {after}")
