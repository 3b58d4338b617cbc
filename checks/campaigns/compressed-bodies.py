#!/usr/bin/env python3
"""compressed-bodies.py [SEED] [forms] [kills] [bombs]: curl posts gzip and `?source=` bodies to a trio with heaps of 256 MiB, beside probes that compress too.

`forms` are files as people save them, `kills` ends nodes under log shippers that retry, and `bombs` are small bodies that are costly to read.
Each receipt must be true, a refusal must save nothing, no probe may be late, and no node may end by itself. By default all three run."""
import gzip, zlib
from rig import *

own_network()
SEED = next((int(word) for word in sys.argv[1:] if word.isdigit()), 1)
c = Cluster({"ams": 3}, """CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR, d DECIMAL(18, 6));
CREATE STREAM big (ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR);
CREATE QUERY q AS SELECT COUNT(*) AS n, SUM(v) AS total FROM m;""", heap="256m", jit=True).form()
draw, first, wrong, owed, names = random.Random(SEED), this_window(), [], {}, iter(range(10**9))
GZIP, pack = "Content-Encoding: gzip", gzip.compress
lines = lambda rows, end="\n", **how: "".join(json.dumps(row, ensure_ascii=False, **how) + end for row in rows)
some_rows = lambda count: [{"v": draw.getrandbits(62), "t": draw.choice(["é\u2028", "😀", 'a"\\\n', "Zürich"]), "d": n + 0.5} for n in range(count)]


def curl(node, stream, source, body, *headers):
    done = subprocess.run(["curl", "-s", "-m", "40", "-w", "\n%{http_code}", "--data-binary", "@-", *(word for h in ("Authorization: Bearer " + c.token, *headers) for word in ("-H", h)),
                           f"{c.url(node)}/v1/streams/{stream}/batches" + f"?source={source}" * bool(source)], input=body, capture_output=True)
    text, _, status = done.stdout.decode(errors="replace").rpartition("\n")
    return (0, "") if done.returncode and not text else (int(status), text.strip())


def check_alive(after):
    for node, code in c.exited().items():
        wrong.append(f"{node} ended with {code} after {after}: {c.log(node)[-500:]}")
        say(wrong[-1]), c.start(node), c.ready(node)


class Compressing(Probe):
    def send(self, batch):
        while (reply := c.post(self.nodes[self.turn % 3], pack(json.dumps(batch).encode()), "m", timeout=3, headers={"Content-Encoding": "gzip"}))[0] in (0, 429, 503):
            self.turn += 1
        self.sent.append((batch, *reply))


def forms():
    rows = some_rows(5)
    plain, stamped = lines(rows).encode(), lambda: [{"ts": now(), **row} for row in rows]
    good = {"lines": plain, "no last newline": plain[:-1], "CRLF": lines(rows, "\r\n").encode(), "blank lines": lines(rows, "\n\n \n").encode(), "BOM": b"\xef\xbb\xbf" + plain,
            "UTF-16": lines(rows).encode("utf-16"), "indented": lines(rows, indent=2).encode(), "array": json.dumps(rows, indent=1).encode(), "joined": lines(rows, "").encode(),
            "two arrays": (json.dumps(rows[:2]) + json.dumps(rows[2:])).encode()}
    either = {"cut": plain[:-9], "cut array": json.dumps(rows).encode()[:-1], "commas": lines(rows, ",\n").encode(), "Latin-1": lines(rows).replace("😀", "ü").encode("latin-1", "replace"),
              "a batch": json.dumps({"source": "$", "rows": rows}).encode(), "a spanned batch": json.dumps({"source": "$", "from": now(), "until": now() + 9000, "rows": stamped()}).encode(),
              "wrapped": json.dumps({"rows": rows}).encode(), "wrapped otherwise": json.dumps({"data": rows}).encode(), "nested": json.dumps([rows]).encode(), "CSV": b"v,t\n1,a\n",
              "empty": b"", "no rows": b"[]", "bulk": lines(x for row in rows for x in ({"index": {}}, row)).encode(), "gzip with no header": pack(plain)}
    half = len(lines(rows[:2]).encode())
    packed = {"two members": pack(plain[:half]) + pack(plain[half:]), "padded": pack(plain) + bytes(512), "an empty member last": pack(plain) + pack(b""),
              "an empty member first": pack(b"") + pack(plain), "gzip cut": pack(plain)[:-5], "gzip flipped": pack(plain, 0).replace(b'"v": ', b'"v":-', 1), "deflate": zlib.compress(plain),
              "twice": pack(pack(plain)), "a newline after": pack(plain) + b"\n", "by gzip": subprocess.run(["gzip", "-9"], input=plain, capture_output=True).stdout}
    cases = [(name + ", gzip" * z, pack(body) if z else body, [GZIP] * z, True) for name, body in good.items() for z in (0, 1)]
    cases += [(name, body, [], False) for name, body in either.items()] + [(name, body, [GZIP], name == "by gzip") for name, body in packed.items()]
    cases += [("chunked", pack(plain), [GZIP, "Transfer-Encoding: chunked"], True), ("x-gzip", pack(plain), ["Content-Encoding: x-gzip"], False),
              ("ndjson", plain, ["Content-Type: application/x-ndjson"], True)]
    for name, body, headers, must in cases:
        source = name.replace(" ", "-").replace(",", "")
        status, text = curl(draw.choice(c.nodes), "s", source, body.replace(b'"$"', f'"{source}"'.encode()), *headers)
        owed[source] = rows if status == 200 and name not in ("empty", "no rows") else []
        if not must or status != 200: say(name, status, text[:200])
        if status != 200 and (must or not 400 <= status < 500): wrong.append((name, status, text))
    owed["again"] = again = stamped()
    for body, *headers in [(lines(again).encode(),), (pack(json.dumps(again[::-1]).encode()), GZIP)]:
        need(curl(draw.choice(c.nodes), "s", "again", body, *headers)[0] == 200, "a repeat was refused")
    need(curl("ams-1", "s", "", pack(json.dumps({"source": "again", "rows": again}).encode()), GZIP)[0] == 200, "a repeat was refused")


def kills():
    def ship():
        while time.time() < end:
            rows, source = some_rows(draw.choice([1, 50, 3000, 20_000])), f"shipper-{next(names)}"
            while (reply := curl(draw.choice(c.nodes), "s", source, pack(lines(rows).encode(), 1), GZIP, "Idempotency-Key: " + source))[0] in (0, 429, 503):
                time.sleep(0.1)
            owed[source] = rows
            if reply[0] != 200: wrong.append((source, reply))

    end = time.time() + 30
    shippers = [spawn(ship) for _ in range(3)]
    while time.sleep(3) or time.time() < end:
        c.kill(node := draw.choice(c.nodes)), time.sleep(2), c.start(node), c.ready(node)
    for thread in shippers: thread.join()


def bombs():
    FULL = (16 << 20) - 100
    filled = lambda unit: unit.encode() * (FULL // len(unit.encode()))
    huge, empty = pack(bytes(1 << 29), 1), pack(b"")
    cases = {"zeros": lambda: huge, "zeros that claim 100 bytes": lambda: huge[:-4] + struct.pack("<I", 100), "zeros that claim 16 MiB": lambda: huge[:-4] + struct.pack("<I", FULL),
             "spaces": lambda: pack(filled(" ")), "empty rows": lambda: pack(filled("{}")), "a million rows": lambda: pack(b'{"v":1234567890}' * 10**6), "numbers": lambda: pack(filled("1 ")),
             "one text": lambda: pack(b'{"t":"' + filled("x") + b'"}'), "one text of emoji": lambda: pack(b'{"t":"' + filled("😀") + b'"}'),
             "texts of emoji": lambda: pack(filled('{"t":"' + "😀" * 1000 + '"}\n')), "texts": lambda: pack(filled('{"t":"' + "x" * 1000 + '"}\n')),
             "one row of many fields": lambda: pack(("{" + ",".join(f'"{n:x}":1' for n in range(1_500_000)) + "}").encode(), 1), "depth": lambda: pack(filled("[")),
             "5,000 empty members": lambda: empty * 5000, "50,000 empty members": lambda: empty * 50_000, "800,000 empty members": lambda: empty * 800_000,
             "empty blocks": lambda: empty[:10] + b"\x02\x08\x20\x80\x00" * 3_000_000 + empty[10:]}
    for name, make in cases.items():
        body, replies, began = make(), [], time.time()
        for thread in [spawn(lambda: replies.append(curl("ams-1", "big", f"bomb-{next(names)}", body, GZIP))) for _ in range(3)]: thread.join()
        say(name, len(body), f"bytes, {time.time() - began:.1f} s:", {status: text[:120] for status, text in replies})
        wrong.extend({(name, status) for status, _ in replies if status not in (200, 400, 413, 429, 503)})
        time.sleep(0.3), check_alive(name)


probes = [Compressing(c, c.nodes, f"p{n}", lambda: [{"v": random.randrange(1000)} for _ in range(50)]) for n in range(4)]
console = c.watch("ams-2", "q", first)
for part in [part for part in (forms, kills, bombs) if part.__name__ in sys.argv] or (forms, kills, bombs):
    part(), check_alive(part.__name__)
for probe in probes: probe.stop()
need(console.reaches(last := this_window()), "the last window did not come")
saved, key = collections.defaultdict(list), lambda row: (row["v"] or 0, row["t"] or "", float(row["d"] or 0))
for batch in need(eventually(lambda: (reply := c.export("ams-2", first, last, timeout=100))[0] == 200 and [reply[1]]), "no export")[0]:
    saved[batch["source"]] += batch["rows"]
wrong += [f"{source} has {len(saved[source])} rows, for {len(owed.get(source, []))}: {saved[source][:2]}" for source in {*owed, *saved}
          if sorted(map(key, saved[source])) != sorted(map(key, owed.get(source, [])))]
wrong += [(probe.source, *sent[1:]) for probe in probes for sent in probe.sent[1:] if sent[1] != 200 or sent[2]["late_windows"]][:3]
shown = {event["window"]: event["rows"] for event in console.windows}
wrong += [(w, shown[w]) for w, rows in counted(probes).items() if shown[w] != [{"n": len(rows), "total": sum(row["v"] for row in rows)}]][:3]
say(len(owed), "one-offs with", sum(map(len, owed.values())), "rows;", len(shown), "windows;", c.logged("Error")[:3])
conclude("\n".join(map(str, wrong)))
