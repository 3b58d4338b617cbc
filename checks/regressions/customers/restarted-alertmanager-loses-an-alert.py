#!/usr/bin/env python3
"""A query gives one row. Alertmanager restarts 3 s after it has got the alert, and so before its default group_wait of 30 s is over.
Its webhook must still be told. With --control it doesn't restart."""
import http.server, urllib.request
from rig import *

told, number, hook = [], port(), port()


class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        told.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.end_headers()


spawn(http.server.HTTPServer(("127.0.0.1", hook), Hook).serve_forever)
json.dump({"route": {"receiver": "hook"}, "receivers": [{"name": "hook", "webhook_configs": [{"url": f"http://127.0.0.1:{hook}"}]}]}, open("alertmanager.yml", "w"))
program = need(shutil.which("prometheus-alertmanager") or shutil.which("alertmanager"), "Alertmanager is not installed")
start = lambda: launch([program, "--config.file=alertmanager.yml", "--storage.path=alertmanager", f"--web.listen-address=127.0.0.1:{number}",
                        "--cluster.listen-address="], "alertmanager.log")
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
firing = lambda: json.load(direct.open(f"http://127.0.0.1:{number}/api/v2/alerts"))
manager = start()
c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, t VARCHAR); CREATE QUERY q AS SELECT t FROM s;",
            alertmanager={"urls": [f"http://127.0.0.1:{number}"], "queries": ["q"]}).form()
need(c.watch("ams-1", "q").flows(), "no window came")
c.must("streams/s/batches", {"source": "a", "rows": [{"t": "trouble"}]})
need(eventually(firing), "the alert never fired")
time.sleep(3)
if not CONTROL:
    kill(manager, signal.SIGTERM)
    start()
eventually(lambda: told, 80)
verdict(int(not told), f"the webhook got {len(told)} notifications")
