"""Queries over the stream of drawn.py that nobody could draw: tables, a long window and stacked queries, each with its answer."""
import collections, json

LEAVES = "leave_out_after = '2 s'"


class Written:
    """`answer` takes the record, a window and the sites that it counts, and gives its rows, or None if the record can't tell."""

    options = []

    def __init__(self, sql, answer, option=LEAVES):
        self.sql, self.answer, self.option = sql, answer, option

    def text(self, name):
        return f"QUERY {name} " + f"WITH ({self.option}) " * bool(self.option) + f"AS {self.sql};\n"

    def judge(self, record, event, sites):
        if (wanted := self.answer(record, event, sites)) is None:
            return None
        return (got := [list(row.values()) for row in event["rows"]]) != wanted and f"{got}, not {wanted}"


def before(rows, w, sites):
    return [row for (site, second), its in rows.items() if site in sites and second < w for row in its]


def by_site(pairs):
    sums = collections.defaultdict(lambda: [0, 0])
    for site, value in pairs:
        sums[site] = [sums[site][0] + 1, sums[site][1] + value]
    return [[site, *sums[site]] for site in sorted(sums)]


def newest(record, event, sites):
    w, late = event["window"], before(record.late, event["window"], sites)
    if all(row["receipt"] // 1000 < w for row in late):
        return {row["n"] or 0: row for row in sorted(before(record.rows, w, sites) + late, key=lambda row: (-row["ts"], row["site"], row["k"] or 0), reverse=True)}


def table(record, event, sites):
    return None if (rows := newest(record, event, sites)) is None else by_site((row["site"], row["k"] or 0) for row in rows.values())


def looked_up(record, event, sites):
    if (rows := newest(record, event, sites)) is not None:
        return by_site((row["site"], rows[row["n"]]["k"] or 0) for site in sites for row in record.rows.get((site, event["window"]), []) if row["n"] in rows)


def seen_before(record, event, sites):
    """A join that each region finishes, with its own table."""
    w, late = event["window"], before(record.late, event["window"], sites)
    if all(row["receipt"] // 1000 < w for row in late):
        known = {(row["region"], row["n"] or 0) for row in before(record.rows, w, sites) + late}
        return by_site((row["region"], int((row["region"], row["n"]) in known)) for site in sites for row in record.rows.get((site, w), []))


def summed_table(record, event, sites):
    """It keeps the earlier rows of the sites that it names."""
    if "left_out_sites" not in event and not before(record.late, event["window"], sites):
        counts = collections.Counter((row["ts"] // 1000, row["n"] or 0) for row in before(record.rows, event["window"], sites))
        last = {key: count for (_, key), count in sorted(counts.items())}
        return [[len(last), sum(last.values()) or None]]


def kept_sums(is_table):
    """A site that counts has all its rows in them. One that is left out has those up to some earlier second."""

    def states(record, site, end):
        sums, found = {}, [None]
        for w in sorted(w for its, w in record.rows if its == site and w < end):
            sums.update({key if is_table else (w, key): count for key, count in collections.Counter(row["n"] or 0 for row in record.rows[site, w]).items()})
            found.append([site, len(sums), sum(sums.values())] if sums else None)
        return found

    def answer(record, event, sites):
        if not is_table and event["window"] % 5 != 4:
            return []
        if not record.late:
            got = {row["site"]: list(row.values()) for row in event["rows"]}
            possible = {site: states(record, site, event["window"] + (not is_table)) for site in sorted(record.c.at)}
            return list(filter(None, (got.get(site) if site not in sites and got.get(site) in its else its[-1] for site, its in possible.items())))

    return answer


def hours(record, event, sites):
    return by_site((row["site"], row["n"] or 0) for row in before(record.rows, event["window"] + 1, sites)) if event["window"] % 5 == 4 else []


def totals(record, event, sites):
    return by_site((site, row["n"] or 0) for site in sites for row in record.rows.get((site, event["window"]), []))


def reader_of(name, seconds):
    def answer(record, event, sites):
        read = [record.copies.get(w, {}).get(name) for w in range(event["window"] - seconds + 1, event["window"] + 1)]
        if None not in read:
            read = list(map(json.loads, read))
            unnamed = {site for each in read for site in each.get("left_out_sites", [])} & set(sites)
            return [f"it names {unnamed}"] if unnamed else by_site((row["site"], row["total"]) for each in read for row in each["rows"])

    return Written(f"SELECT site, COUNT(*) AS n, SUM(total) AS total FROM HOP(TABLE {name}, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '{seconds}' SECOND) GROUP BY site", answer, "")


LATEST = "LATEST(TABLE slim, DESCRIPTOR(ts), DESCRIPTOR(id))"
VIEWS = """CREATE VIEW slim AS SELECT ts, COALESCE(n, 0) AS id, site, COALESCE(k, 0) AS v FROM m;
CREATE VIEW placed AS SELECT ts, region, COALESCE(n, 0) AS id FROM m;
CREATE VIEW sums AS SELECT THIS_SECOND() AS ts, id, COUNT(*) AS v FROM slim GROUP BY id;
CREATE VIEW site_sums AS SELECT THIS_SECOND() AS ts, site, id, COUNT(*) AS v FROM slim GROUP BY site, id;\n"""
WRITTEN = {"totals": Written("SELECT site, COUNT(*) AS n, SUM(id) AS total FROM slim GROUP BY site", totals),
           "newest": Written(f"SELECT site, COUNT(*) AS n, SUM(v) AS total FROM {LATEST} GROUP BY site", table),
           "looked_up": Written(f"SELECT m.site, COUNT(*) AS n, SUM(l.v) AS total FROM m JOIN {LATEST} l ON l.id = m.n GROUP BY m.site", looked_up),
           "seen_before": Written("SELECT m.region, COUNT(*) AS n, COUNT(l.id) AS known FROM m LEFT JOIN LATEST(TABLE placed, DESCRIPTOR(ts), DESCRIPTOR(region, id)) l"
                                " ON l.region = m.region AND l.id = m.n GROUP BY m.region", seen_before),
           "summed": Written("SELECT COUNT(*) AS n, SUM(v) AS total FROM LATEST(TABLE sums, DESCRIPTOR(ts), DESCRIPTOR(id))", summed_table),
           "hours": Written("SELECT site, COUNT(*) AS n, SUM(id) AS total FROM HOP(TABLE slim, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '2' HOUR) GROUP BY site, window_end", hours),
           "site_table": Written("SELECT site, COUNT(*) AS n, SUM(v) AS total FROM LATEST(TABLE site_sums, DESCRIPTOR(ts), DESCRIPTOR(site, id)) GROUP BY site", kept_sums(True)),
           "site_hours": Written("SELECT site, COUNT(*) AS n, SUM(v) AS total FROM HOP(TABLE site_sums, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '2' HOUR) GROUP BY site, window_end", kept_sums(False)),
           "reader": reader_of("totals", 4), "second_reader": reader_of("reader", 2)}
