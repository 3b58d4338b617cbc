"""Drawn queries over drawn queries. A layer gives rows with the stream's own columns, so anything that drawn.py draws can read it."""
import json
from decimal import Decimal

from .drawn import REGION, SITE, SOURCE, TYPES, Aggregate, Columns, Query, column, drawn_condition, total

COLUMNS = [*map(column, TYPES), SITE, REGION, SOURCE]


class Layer(Query):
    """It groups by some columns, and folds each of the others into one of its type."""

    def __init__(self, r, options=()):
        super().__init__(r, options, r.choice(["plain"] * 4 + ["HOP", "HOP", "TUMBLE", "LAGGED"]))
        self.keys = r.sample(COLUMNS, r.randrange(1, 4))
        folded = [each for each in COLUMNS if each not in self.keys]
        self.aggregates[1:] = [self.drawn_fold(r, each) for each in folded]
        self.names = [each.sql for each in self.keys] + ["folded"] + [each.sql for each in folded]
        self.where, self.least, self.limit, self.options = r.choice([None, None, drawn_condition(r, 1)]), 0, None, [*options]
        self.kinds = [each.kind for each in self.keys + self.aggregates]
        self.slacks = [0] * len(self.kinds)

    @staticmethod
    def drawn_fold(r, x):
        name, of = r.choice([("BOOL_OR", any), ("BOOL_AND", all)] if x.kind == "bool" else
                            [("MIN", min), ("MAX", max)] + [("SUM", lambda values: total("int", values))] * (x.kind == "int"))
        return Aggregate(f"{name}({x.sql})", x.kind, of, x, None, 0)

    def text(self, name):
        head, body = super().text(name).rstrip(";\n").split("AS ", 1)
        return f"{head}AS SELECT {', '.join(f'c{n} AS {each}' for n, each in enumerate(self.names))} FROM ({body});\n"


class Reading:
    """Its answer follows from the windows that consoles got of `input`, and so do its marks."""

    def __init__(self, r, input):
        super().__init__(r)
        self.input, self.options = input, []

    def text(self, name):
        return super().text(name).replace("TABLE m, DESCRIPTOR(ts)", f"TABLE {self.input}, DESCRIPTOR(window_time)").replace(" FROM m", " FROM " + self.input)

    def judge(self, record, event, sites):
        w, began = event["window"], record.versions[self.input][0][1]
        if event.get("partial"):  # A new query has no past.
            began = max(began, record.versions[event["query"]][0][1])
        texts = [record.copies.get(second, {}).get(self.input) for second in self.reach(w) if second >= began]
        if None in texts:
            return None
        read = [json.loads(text, parse_float=Decimal) for text in texts]
        if unnamed := {site for each in read for site in each.get("left_out_sites", [])} & set(sites):
            return f"it doesn't name {unnamed}"
        if any(each.get("partial") for each in read) and not event.get("partial"):
            return "it isn't partial"
        return self.difference(self.answer([Columns(each["rows"]) for each in read]), event["rows"])


class ReadingLayer(Reading, Layer):
    pass


class Top(Reading, Query):
    pass


def drawn_stacks(r, count, options):
    """Two layers over the stream, and `count` readers, up to five levels high. Each comes after its input."""
    queries, levels = {name: Layer(r, options) for name in ("layer0", "layer1")}, {"layer0": 1, "layer1": 1}
    for n in range(2, count + 2):
        input = r.choice(list(levels)[-3:])
        if n % 2 and levels[input] < 4:
            queries[f"layer{n}"], levels[f"layer{n}"] = ReadingLayer(r, input), levels[input] + 1
        else:
            queries[f"top{n}"] = Top(r, input)
    return queries


def redrawn(r, query):
    return type(query)(r, query.input if isinstance(query, Reading) else query.options)
