"""Four kinds of query, and a checker that holds their windows against the receipts."""
import itertools

from .clients import Probe, counted
from .script import now, say

HEAD = "CREATE STREAM m (ts TIMESTAMP NOT NULL, o VARCHAR NOT NULL, k BIGINT NOT NULL);\n"
TEXTS = {
    "cnt": "SELECT o, COUNT(*) + 0 * {v} AS n, SUM(k) AS s FROM m GROUP BY o",
    "hop": "SELECT o, COUNT(*) AS n, SUM(k) AS s FROM HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND) GROUP BY o",
    "tab": "SELECT o, COUNT(*) + 0 * {v} AS n, SUM(k) AS s FROM LATEST(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(k)) GROUP BY o",
    "reg": """WITH r AS (SELECT THIS_SECOND() AS ts, region, k, MAX(o) AS o FROM m GROUP BY region, k)
SELECT o, COUNT(*) + 0 * {v} AS n, SUM(k) AS s FROM LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(region, k)) GROUP BY o""",
}
keys = itertools.count(1)


def text(name, v=0, options=""):
    return f"CREATE OR REPLACE QUERY {name} {options} AS {TEXTS[name].format(v=v)};\n"


def probes(c, sites):
    return [Probe(c, c.names(s), s, lambda s=s: [{"o": s, "k": next(keys)}], site=s) for s in sites]


def check(sources, consoles, regions=None):
    """Returns what is wrong. A table over sums may keep rows of a site that it names; one by region only if it counts another of that region.
    A partial table counts one of the sites that it names, and must still have the rows that it showed of that site."""
    newest = now() // 1000 - 3
    rows, wrong, shown = counted(sources), [], {}
    for x in consoles:
        windows, kind, most = list(x.windows), x.query.split(".")[0], {}
        for before, w in zip([None] + windows, windows):
            n, where = w["window"], (x.query, x.node, w["window"])
            if before and before["window"] + 1 != n:
                wrong.append((*where, "gap"))
            if shown.setdefault((x.query, n), w["rows"]) != w["rows"]:
                wrong.append((*where, "consoles differ"))
            if n > newest:
                continue
            span = {"cnt": [n], "hop": range(n - 9, n + 1)}.get(kind) or [v for v in rows if v < n]
            got = {r["o"]: (r["n"], r["s"]) for r in w["rows"]}
            named, lacks, returned = w.get("left_out_sites", ()), w.get("partial") and kind not in ("cnt", "hop"), []
            for p in sources:
                ks = [r["k"] for v in span for r in rows.get(v, ()) if r["o"] == p.source]
                foreign = "." in x.query and regions[p.source] != x.query.split(".")[1]
                is_named = p.source in named and not foreign
                want, has = (0, 0) if is_named or foreign else (len(ks), sum(ks)), got.get(p.source, (0, 0))
                kept = is_named and (kind == "glob" or kind == "reg" and regions and any(regions[q.source] == regions[p.source] and q.source not in named for q in sources))
                if is_named and lacks and most.get(p.source, 0) <= has[0] <= len(ks):
                    returned.append(p.source)
                elif has[0] > len(ks) if kept else has != want:
                    wrong.append((*where, p.source, "has", has, "for", want, {k: v for k, v in w.items() if k != "rows"}))
                most[p.source] = max(most.get(p.source, 0), has[0])
            if lacks and named and not returned:
                wrong.append((*where, "lost rows that it had shown of", named, "had", dict(most), "has", got))
    return wrong


def report(sources, consoles, regions=None):
    wrong = check(sources, consoles, regions)
    for key, group in itertools.groupby(wrong, lambda w: w[:2]):
        group = list(group)
        say("WRONG", len(group), group[0], "...", group[-1][:8])
    say("behind:", {f"{x.query}@{x.node}": (now() // 1000 - x.last(), x.end, x.refusal) for x in consoles if now() // 1000 - x.last() > 3})
    return wrong
