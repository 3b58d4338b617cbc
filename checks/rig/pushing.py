"""An agent that takes Prometheus's remote write, and requests for it, encoded here by the specification."""
import urllib.error, urllib.parse, urllib.request
from rig import *


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number, content):
    return bytes([number << 3 | 2]) + varint(len(content)) + content


def series(labels, millis, value):
    named = b"".join(field(1, field(1, name.encode()) + field(2, text.encode())) for name, text in sorted(labels.items()))
    return field(1, named + field(2, b"\x09" + struct.pack("<d", value) + b"\x10" + varint(millis)))


def snappy(message):
    """One literal, which is valid though it packs nothing."""
    return varint(len(message)) + b"\xfc" + struct.pack("<I", len(message) - 1) + message


class Listening:
    def __init__(self, c, *options, format="prometheus", jvm=TOOL):
        self.token, self.port, self.jvm = c.braid("token", "--role", "ingest").stdout.strip(), port(), jvm
        self.words = [BRAID, "agent", "--format", format, "--listen", f"127.0.0.1:{self.port}", "--to", c.urls(), "--spool", "spool", *options]
        self.url = f"http://127.0.0.1:{self.port}" + {"prometheus": "/api/v1/write", "otlp": "/v1/metrics"}[format]
        self.start()

    def start(self):
        self.process = launch(self.words, "agent.log", {"BRAID_TOKEN": self.token, "BRAID_JAVA_OPTS": self.jvm})

    def post(self, body, encoding="snappy"):
        """The status, or 0."""
        headers = {"Authorization": "Bearer " + self.token, "Content-Type": "application/x-protobuf", "Content-Encoding": encoding}
        try:
            return urllib.request.urlopen(urllib.request.Request(self.url, body, headers), timeout=10).status
        except urllib.error.HTTPError as refusal:
            return refusal.code
        except (OSError, http.client.HTTPException):
            return 0


def exported(c, first, stream):
    """Every saved row, with whether it was late."""
    last = this_window()
    batches = need(eventually(lambda: c.export(c.nodes[0], first, last, stream)[1] if c.export(c.nodes[0], first, last, stream)[0] == 200 else None), "no export")
    return [{**row, "source": batch["source"], "late": row["ts"] // 1000 in batch["late_windows"]} for batch in batches for row in batch["rows"]]
