#!/usr/bin/env python3
"""aggregates-over-days.py SEED QUERIES: `braid run` over days of extreme numbers, in short and long windows, against exact fractions.

Windows are drawn with offsets, delays and rounded bounds, and some are joined with the window before."""
import bisect, decimal, math
from fractions import Fraction
from rig import *

draw, FIRST, SECONDS = random.Random(int(sys.argv[1])), 1_801_350_007, 200_000
pick = lambda *options: draw.choice(options)
VALUES = {"v": lambda: pick(2**63 - 1, -2**63, 2**62) if draw.random() < 0.02 else draw.randrange(-50, 50),
          "d": lambda: pick(1e150, -1e150, 5e-324, 1e16, 1e-30) if draw.random() < 0.03 else draw.randrange(-999, 999) / 10,
          "m": lambda: Fraction(draw.randrange(-10**pick(2, 14), 10**14), 1000)}


def variance(xs, lost):
    return (sum(x * x for x in xs) - sum(xs) ** 2 / len(xs)) / (len(xs) - lost) if len(xs) > lost else None


CALLS = {"COUNT(@)": len, "COUNT(DISTINCT @)": lambda xs: len(set(xs)), "SUM(@)": sum, "SUM(DISTINCT @)": lambda xs: sum(set(xs)), "MIN(@)": min, "MAX(@)": max,
         "AVG(@)": lambda xs: sum(xs) / len(xs), "VAR_POP(@)": lambda xs: variance(xs, 0), "STDDEV(@)": lambda xs: variance(xs, 1) and math.sqrt(variance(xs, 1)),
         "MEDIAN(@)": lambda xs: (sorted(xs)[len(xs) // 2] + sorted(xs)[(len(xs) - 1) // 2]) / 2, "ARG_MIN(@, ts)": lambda xs: xs[0], "ARG_MAX(@, ts)": lambda xs: xs[-1],
         **{name + "(@, 0.7)": lambda xs: sorted(xs)[math.ceil(Fraction(7, 10) * len(xs)) - 1] for name in ("QUANTILE_DISC", "APPROX_QUANTILE")}}
times = sorted(ts for ts in draw.sample(range(FIRST * 1000, (FIRST + SECONDS) * 1000), 1500) if ts // 9_000_000 % 4)
rows = [{"ts": ts, "k": pick(None, 1, ts // 5_000_000 % 5), "region": pick("europe", "asia"),
         **{column: make() if draw.random() < 0.8 else None for column, make in VALUES.items()}} for ts in times]
open("s.jsonl", "w").writelines(json.dumps(row, default=float) + "\n" for row in rows)


def is_right(call, column, group, shown):
    xs = [Fraction(row[column]) for row in group if row[column] is not None]
    wanted = CALLS[call](xs) if xs or "COUNT" in call else None
    if wanted is None or ("SUM" in call and column == "v" and not -2**63 <= wanted < 2**63):
        return shown is None
    if "SUM" in call and column == "d":
        return shown is not None and float(shown) == float(wanted)
    slack = 0.008 if "APPROX" in call else 1e-12 if column == "d" or call[:3] in ("AVG", "VAR", "STD", "MED") else 0
    return shown is not None and abs(Fraction(shown) - Fraction(wanted)) <= slack * abs(wanted) + 1e-150 * bool(slack)


def check():
    size, slide, delay, offset = pick(600, 3600, 3601, 3660, 7200, 7201, 10_000, 86_400, 90_000), pick(1, 1, 7, 60, 3600, 5400, 86_400), 0, pick(0, 0, 17, -1800, 19_800)
    span, calls, keys = lambda n: f"INTERVAL '{n}' SECOND", [(pick(*CALLS), pick(*VALUES)) for _ in range(6)], pick(["k"], ["region", "k"], [])
    window = f"HOP(TABLE s, DESCRIPTOR(ts), {span(slide)}, {span(size)}, {span(offset)})"
    if draw.random() < 0.3:
        slide, offset, delay = 1, 0, pick(1, 2, 3600, 86_400)
        window = f"LAGGED(TABLE s, DESCRIPTOR(ts), {span(size)}, {span(delay)})"
    every, back = 1 if slide > 60 else 61 if slide == 60 else 1201, slide * pick(0, 0, 1, 3)
    by = ", ".join([*keys, "window_start", "window_end"])
    paired = f"x a JOIN x b ON b.window_end = a.window_end - {span(back)}" + "".join(f" AND a.{key} IS NOT DISTINCT FROM b.{key}" for key in keys)
    text = (f"CREATE QUERY q AS WITH x AS (SELECT {by}, {', '.join(call.replace('@', column) + f' AS c{n}' for n, (call, column) in enumerate(calls))} FROM {window} GROUP BY {by})"
            f" SELECT b.* FROM {paired if back else 'x b'} WHERE EPOCH_MS(THIS_SECOND()) / 1000 % {every} = 0;")
    open("q.sql", "w").write("CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT, d DOUBLE, m DECIMAL(18, 3));" + text)
    run = braid("run", "q.sql", "--input", "s=s.jsonl", "--from", str(FIRST), "--to", str(FIRST + SECONDS), "--skip-empty", timeout=60)
    if run.returncode:
        return say("no answer:", window, back, run.stderr.strip()[-200:])
    shown = {event["window"]: event["rows"] for event in (json.loads(line, parse_float=decimal.Decimal) for line in run.stdout.splitlines())}
    reach, pane = size + delay - 1, 1
    if reach // math.gcd(size, slide) > 3600:
        pane = 60 if reach <= 7200 else 900 if reach <= 86_400 else 3600

    def groups(number):
        start, end, found = number - reach, number + 1 - delay, collections.defaultdict(list)
        if (start - offset) % slide == 0:
            start, end = start - (start - offset % slide) % pane, end - end % pane * (delay > 1)
            for row in rows[bisect.bisect_left(times, start * 1000):bisect.bisect_left(times, end * 1000)]:
                found[tuple(row[key] for key in keys)].append(row)
        return (start * 1000, end * 1000), found

    for number in range(FIRST - FIRST % every + every, FIRST + SECONDS, every):
        (bounds, wanted), present = groups(number - back), groups(number)[1]
        got = {tuple(row[key] for key in keys): row for row in shown.get(number, [])}
        if set(got) != set(wanted) & set(present):
            return f"{text}\n  has the keys {set(got)} in window {number}, and not {set(wanted) & set(present)}"
        for key, row in got.items():
            checked["rows"] += 1
            bad = [(call, column) for n, (call, column) in enumerate(calls) if not is_right(call, column, wanted[key], row[f"c{n}"])]
            if bad or (row["window_start"], row["window_end"]) != bounds:
                return f"{text}\n  is wrong in {bad or bounds} of window {number}: {row}"
    checked["queries"] += 1


checked = collections.Counter()
for _ in range(int(sys.argv[2])):
    if wrong := check():
        checked["wrong"] += 1
        say(wrong)
verdict(int(bool(checked["wrong"])), dict(checked))
