#!/usr/bin/env python3
"""A LIMIT over an ordered view selects the view's columns in another order. --control selects them in the view's order."""
import json, os, subprocess, sys, tempfile
braid = os.path.abspath("bin/braid")
columns = "k, v" if "--control" in sys.argv else "v, k"
with tempfile.TemporaryDirectory() as work:
    open(work + "/in.csv", "w").write("ts,k,v,c\n" + "".join(f"2027-01-05 10:40:00.1,{r}\n" for r in ["a,5,1", "b,4,9", "c,3,9", "d,2,9"]))
    open(work + "/q.sql", "w").write(f"""CREATE STREAM m (ts TIMESTAMP NOT NULL, k VARCHAR, v BIGINT, c BIGINT);
CREATE VIEW worst AS SELECT k, v FROM m ORDER BY c DESC;
CREATE QUERY whole AS SELECT k, v FROM m ORDER BY c DESC;
CREATE QUERY head AS SELECT {columns} FROM worst LIMIT 1;""")
    run = subprocess.run([braid, "run", "q.sql", "--input", "m=in.csv"], cwd=work, capture_output=True, text=True)
if run.returncode:
    print(run.stderr)
    sys.exit(2)
rows = {e["query"]: e["rows"] for e in map(json.loads, run.stdout.splitlines())}
print("the view's first row is", rows["whole"][0], "and LIMIT 1 gave", rows["head"][0])
sys.exit(int(rows["whole"][0] != rows["head"][0]))
