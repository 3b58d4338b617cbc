#!/usr/bin/env python3
"""The sink's role may read and write the existing table, but may not create tables. --control grants it CREATE on the schema."""
from rig import *

database = Postgres()
database.sql("""CREATE ROLE sink LOGIN;
CREATE TABLE braid_windows (query text NOT NULL, window_number bigint NOT NULL, window_start timestamptz NOT NULL,
  missing_sources integer NOT NULL, left_out_sites json, more_rows bigint NOT NULL, rows json NOT NULL, PRIMARY KEY (query, window_number));
GRANT ALL ON braid_windows TO sink; REVOKE CREATE ON SCHEMA public FROM PUBLIC""")  # the last is the default since PostgreSQL 15
if CONTROL:
    database.sql("GRANT CREATE ON SCHEMA public TO sink")
cluster = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;", jit=True, patience=10).form()
sink = tool("sink.log", "sink", "q", "--nodes", cluster.urls(), "--database", database.url.replace("user=braid", "user=sink"))
eventually(lambda: sink.poll() is not None or len(database.windows("q")) > 2)
if database.windows("q"):
    verdict(0, "windows are delivered")
need("permission denied" in text_of("sink.log"), text_of("sink.log"))
verdict(1, f"the sink exited {sink.poll()}: " + text_of("sink.log"))
