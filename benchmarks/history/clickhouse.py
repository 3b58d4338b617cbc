#!/usr/bin/env python3
"""Loads the rows of HistorySpeed or RawSpeed into a ClickHouse server, and times the same questions on three threads. Needs polars.
Arguments: the server's HTTP port, `results` or `raw`, and that experiment's directory."""
import glob, statistics, sys, time, urllib.parse, urllib.request
import polars

port, kind, directory = sys.argv[1:]
TABLES = {  # Debian's release reads no Parquet, and has no time finer than a second.
    "results": ("/raw/*.parquet", "window_time", "s", "window_time DateTime, region String, prefix String, score Int64, sent Int64, lost Int64, rtt_us Int64, base_rtt_us Int64, route_changes Int64",
                "PARTITION BY toDate(window_time) ORDER BY (prefix, window_time)",
                ["SELECT window_time, region, score, lost FROM t WHERE prefix = '10.33.7.0/24' ORDER BY window_time",
                 "SELECT toDate(window_time) AS day, max(score) FROM t WHERE prefix = '10.0.0.0/24' GROUP BY day ORDER BY day",
                 "SELECT prefix, score, window_time FROM t ORDER BY score DESC, window_time, prefix LIMIT 20",
                 "SELECT prefix, sum(score) AS total FROM t GROUP BY prefix ORDER BY total DESC, prefix LIMIT 20"]),
    "raw": ("/a/rows/s/a/*/*.parquet", "ts", "ms", "ts Int64, target String, rtt_us Nullable(Int64), source String", "ORDER BY ts",
            ["SELECT source, count(), sum(rtt_us) AS total FROM t GROUP BY source ORDER BY total DESC LIMIT 20",
             "SELECT target, count() AS n FROM t WHERE rtt_us IS NULL GROUP BY target ORDER BY n DESC, target LIMIT 20"])}
pattern, time_column, unit, columns, order, questions = TABLES[kind]


def ask(sql, body=b" "):
    return urllib.request.urlopen(f"http://127.0.0.1:{port}/?max_threads=3&query=" + urllib.parse.quote(sql), body).read().decode()


ask("DROP TABLE IF EXISTS t")
ask(f"CREATE TABLE t ({columns}) ENGINE = MergeTree {order}")
for file in sorted(glob.glob(directory + pattern)):
    rows = polars.read_parquet(file, columns=[column.split()[0] for column in columns.split(", ")])
    ask("INSERT INTO t FORMAT TabSeparated", rows.with_columns(polars.col(time_column).dt.epoch(unit)).write_csv(include_header=False, separator="\t", null_value="\\N").encode())
while ask("SELECT count() FROM system.merges").strip() != "0":
    time.sleep(5)
print(ask("SELECT sum(rows), sum(bytes) / sum(rows) FROM system.parts WHERE active").split(), "rows, and bytes for each")
for sql in questions:
    seconds = []
    for _ in range(3 if kind == "raw" else 9):
        began = time.time()
        answer = ask(sql)
        seconds.append(round(time.time() - began, 3))
    print(statistics.median(seconds), seconds, answer.splitlines()[0], flush=True)
