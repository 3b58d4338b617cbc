#!/usr/bin/env python3
"""Usage: scenarios.py DIRECTORY. Writes the scenarios that are too long to keep, or that need Appetite on the class path."""
import json, sys
from pathlib import Path

base = str(Path(__file__).resolve().parents[2] / "scenarios/neighbours/base.yaml")


def write(name, scripts, steps, duration=60, **more):
    scenario = {"extends": base, "duration": duration, "queries": {"scripts": scripts}, "steps": steps, **more}
    (Path(sys.argv[1]) / f"{name}.yaml").write_text(json.dumps(scenario))


def top(number):
    """Each has a key of its own, so that no two share their work."""
    return f"""CREATE QUERY top{number} AS SELECT prefix, MOD(rtt_us, {number + 2}) / {number + 1} AS odd, SUM(rtt_us) AS total
FROM pings GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 20;"""


write("script", {"many": "\n".join(map(top, range(197)))}, [{"at": 2, "do": "braid", "run": "query create many.sql", "status": 2, "prints": "have the time"}], 20)
# Admitted while the load is a hundredth of what it becomes.
write(
    "many",
    {f"many{at}": "\n".join(map(top, range(at, min(at + 18, 197)))) for at in range(0, 197, 18)},
    [{"at": 0, "do": "braid", "run": f"query create many{at}.sql", "within": 20} for at in range(0, 197, 18)]
    + [{"at": 80, "do": "braid", "run": "query list", "prints": "paused"}],
    90,
    probes={"ramp": {"steps": 2, "every": 65, "factor": 100, "by_rows": True}})
sql = "CREATE FUNCTION gulp AS 'Appetite.gulp'; CREATE QUERY fed AS SELECT MAX(gulp(rtt_us)) AS most FROM pings;"
steps = [{"at": 2, "do": "braid", "run": "query create fed.sql"}, {"at": 12, "do": "braid", "run": "query list", "prints": "fed +stopped", "within": 15}]
write("gulp", {"fed": sql}, steps, 30)
