#!/usr/bin/env python3
"""One member's Parquet file is damaged in one way after another. Each answer must be right or 503, and the last must be right. --control: it is never emptied."""
from rig import *

own_network()
QUESTIONS = ["SELECT count(*) AS x FROM s", "SELECT max(v) AS x FROM s", "SELECT count(*) AS x FROM s WHERE t = 'name-7'", "SELECT bit_xor(v) AS x FROM s"]
ask = lambda question: c.call("ams-1", "/v1/select", question, 90)
large = lambda: [p for p in glob.glob("ams-1/data/history/rows/s/*/*/*.parquet") if os.path.getsize(p) > 100_000]
flipped = lambda data, at: data[:at] + bytes([data[at] ^ 16]) + data[at + 1:]
footer = lambda data: len(data) - 8 - int.from_bytes(data[-8:-4], "little")
DAMAGES = {"the footer": lambda d: flipped(d, (footer(d) + len(d)) // 2), "the footer's length": lambda d: flipped(d, len(d) - 6),
           "the body's length": lambda d: flipped(d, footer(d) - 2), "a checksum": lambda d: flipped(d, footer(d) - 40),
           "a page's header": lambda d: flipped(d, 7), "zeros": lambda d: bytes(len(d)), "zeros but for the footer": lambda d: bytes(footer(d)) + d[footer(d):],
           "half": lambda d: d[:len(d) // 2], "empty": lambda d: b"", "deleted": lambda d: None}
if CONTROL: del DAMAGES["empty"]

c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR) WITH (retention = '1 d');").form()
need(c.post("ams-1", {"source": "p", "rows": [{"v": random.getrandbits(62), "t": f"name-{n % 50}"} for n in range(50_000)]})[0] == 200, "not saved")
time.sleep(2)
right, wrong = {question: ask(question) for question in QUESTIONS}, []
need(right[QUESTIONS[0]][1]["rows"] == [{"x": 50_000}], right)
for k in range(2):  # A change of columns ends the open file.
    c.must("sql", f"ALTER STREAM s ADD COLUMN x{k} BIGINT"); ask(QUESTIONS[0])
for name, damage in DAMAGES.items():
    path = need(eventually(lambda: ask(QUESTIONS[3]) and large(), 100), f"no file before '{name}'; {wrong}")[0]
    before, data = os.stat(path), damage(open(path, "rb").read())
    if data is None: os.remove(path)
    else:
        with open(path, "wb") as file: file.write(data)
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    answers = [(question, ask(question)) for question in QUESTIONS]
    wrong += [(name, question, answer) for question, answer in answers if answer != right[question] and answer[0] != 503]
    if not eventually(lambda: all(ask(question) == right[question] for question in QUESTIONS), 60): wrong.append((name, "stays", ask(QUESTIONS[3])))
    if not eventually(lambda: any(open(p, "rb").read() != data for p in large()), 100): wrong.append((name, "is not fetched again")); break
    say(name, [answer[0] for _, answer in answers])
conclude(wrong)
