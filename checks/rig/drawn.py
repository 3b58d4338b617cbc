"""Drawn rows of every type, drawn queries over them, and their answers by the manual's rules, in plain Python."""
import collections, decimal, functools, ipaddress, json, math, operator
from decimal import Decimal
from fractions import Fraction

decimal.getcontext().prec = 80
BIG = 2**63
TYPES = {"k": "int", "n": "int", "i": "int", "d": "dec", "f": "dbl", "b": "bool", "t": "text", "a": "inet", "p": "cidr", "w": "time"}
STREAM = """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT, n BIGINT, i BIGINT, d DECIMAL(18, 3), f DOUBLE, b BOOLEAN, t VARCHAR, a INET, p CIDR,
  w TIMESTAMP) WITH (failover = '500 ms');\n"""
TEXTS = ["", " ", "a", "a\0", "ab", "abcdefg", "abcdefgh", "abcdefghi", "abcdefgh\0", "é", "\uffff", "😀", "z" * 300, 'q"\\', "A"]
EDGES = [0, 1, -1, BIG - 1, -BIG, BIG - 2, 1 - BIG, 2**62, -2**62, 2**32, 2**31 - 1, -2**31, 2**53 + 1, 255, 256]


def drawn_row(r, wild, keys=0):
    """`wild` is the share of extremes. Callers vary it, so that a window's keys stop fitting their packing half-way."""
    odd = lambda: r.random() < wild
    k = r.choice(EDGES) if odd() else r.randrange(keys) if keys and r.random() < 0.7 else int(r.paretovariate(0.6)) % 300
    host = f"10.{k % 3 + k // 300 % 70}.{k % 50}.{r.randrange(4)}"
    row = {"k": k, "n": r.choice([0, -5, 10**7, 2**40]) if odd() else int(r.expovariate(1 / 500)),
           "i": r.choice(EDGES) if odd() else r.randrange(-10**r.randrange(1, 13), 10**12),
           "d": Decimal(r.choice([10**18 - 1, 1 - 10**18, 1, 0]) if odd() else r.randrange(-2000, 9000)).scaleb(-3),
           "f": r.choice([-0.0, 0.0, 1.7e308, -1.7e308, 5e-324, 1e-300, 1e100, -1e100, 2.0**53]) if odd() else r.choice([r.randrange(40) / 4, r.gauss(5, 50)]),
           "b": r.random() < 0.3, "t": r.choice(TEXTS) if odd() or k == 2 else f"name-{k % 40 + k // 300 * 40}",
           "a": r.choice(["::", "0.0.0.0", "255.255.255.255", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff", "::ffff:10.0.0.1", f"2001:db8:{k % 9}::{k % 5}"]) if odd() else host,
           "p": r.choice(["::/0", "0.0.0.0/0", "2001:db8::/32", "2001:db8::/48", "10.0.0.0/8", "10.0.0.0/32"]) if odd() else f"10.{k % 20}.0.0/16",
           "w": r.choice([0, -1, 253402300799999]) if odd() else 1_700_000_000_000 + r.randrange(20) * 1000}
    return {name: None if r.random() < 0.06 else value for name, value in row.items()}


def as_json(batch):
    row = lambda row: "{" + ",".join(f'"{name}":{value if isinstance(value, Decimal) else json.dumps(value)}' for name, value in row.items()) + "}"
    return json.dumps({**batch, "rows": 0}).replace('"rows": 0', '"rows":[' + ",".join(map(row, batch["rows"])) + "]")


@functools.cache
def net(text):
    n = ipaddress.ip_network(text)
    if n.version == 6 and n.prefixlen >= 96 and (four := n.network_address.ipv4_mapped):
        return 4, int(four), n.prefixlen - 96
    return n.version, int(n.network_address), n.prefixlen


def value_of(kind, value):
    """In a form that Python sorts as Braid should."""
    return None if value is None else {"text": str.encode, "inet": net, "cidr": net, "dbl": float, "dec": Decimal}.get(kind, lambda same: same)(value)


# Expressions. `of` takes the columns of some rows, and gives a column.

Expr = collections.namedtuple("Expr", "sql kind of")


class Columns(dict):
    def __init__(self, rows):
        self.rows = rows

    def __call__(self, expr):
        if expr.sql not in self:
            self[expr.sql] = expr.of(self)
        return self[expr.sql]


def column(name, kind=None):
    kind = kind or TYPES[name]
    return Expr(name, kind, lambda c: [value_of(kind, row[name]) for row in c.rows])


def lax(sql, kind, function, *inputs):
    return Expr("(" + sql.format(*(each.sql for each in inputs)) + ")", kind, lambda c: list(map(function, *map(c, inputs))))


def strict(sql, kind, function, *inputs):
    return lax(sql, kind, lambda *values: None if None in values else function(*values), *inputs)


fit = lambda x: x if -BIG <= x < BIG else None
finite = lambda x: x if math.isfinite(x) else None
quotient = lambda x, y: abs(x) // abs(y) * (1 if (x < 0) == (y < 0) else -1)
K, N, I, D, F, B, T, A, P, W = map(column, TYPES)
SITE, REGION, SOURCE = (column(name, "text") for name in ("site", "region", "source"))


def prefix(a):
    bits, spare = (24, 8) if a[0] == 4 else (48, 80)
    return a[0], a[1] >> spare << spare, bits


NUMBERS = [N, N, N, I, I, K, D, F, strict("{} * {}", "int", lambda x, y: fit(x * y), I, K), strict("{} + {}", "int", lambda x, y: fit(x + y), I, N),
           strict("- {}", "int", lambda x: fit(-x), I), strict("{} / {}", "int", lambda x, y: fit(quotient(x, y)) if y else None, N, K),
           strict("{} * 2e0", "dbl", lambda x: finite(x * 2), F), lax("COALESCE({}, 7)", "int", lambda x: 7 if x is None else x, N),
           lax("CASE WHEN {} THEN {} ELSE {} END", "int", lambda b, x, y: x if b else y, B, I, N)]
FEW = [B, SITE, REGION, SOURCE, strict("{} % 7", "int", lambda x: x - 7 * quotient(x, 7), K), lax("{} IS NULL", "bool", lambda x: x is None, N)]
KEYS = [K, K, K, T, T, A, P, W, *FEW, *FEW[:3], strict("PREFIX({}, 24, 48)", "cidr", prefix, A), strict("{} / 100", "int", lambda x: quotient(x, 100), N)]
RARE_KEYS = [I, D, F, N]
COMPARISONS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge, "=": operator.eq, "<>": operator.ne}
CONSTANTS = [(N, [str(x) for x in (0, 1, 100, 101, 250, 500, 900, -5, 10**7, "99.5", "100.0")]), (K, ["1", "2", "3", "10", "0", "-1", str(BIG - 1), "1.5"]),
             (I, ["0", str(BIG - 1), str(1 - BIG), str(2**62), str(10**11)]), (D, ["0", "1", "2.5", "0.001", "-0.0005", "999999999999999.999"]),
             (F, ["0e0", "2.5e0", "5", "1e100", "-1e0"]), (NUMBERS[8], ["0", str(10**12)])]


def drawn_condition(r, depth=2):
    how = r.randrange(12 if depth else 8)
    if how < 4:
        (x, constants), sign = r.choice(CONSTANTS + CONSTANTS[:1] * 3), r.choice(list(COMPARISONS))
        text, test = r.choice(constants), COMPARISONS[sign]
        constant = float(text) if x.kind == "dbl" else Decimal(text)
        if how == 0:
            return strict(f"{text} {sign} {{}}", "bool", lambda v: test(constant, v), x)
        return strict(f"{{}} {sign} {text}", "bool", lambda v: test(v, constant), x)
    if how == 4:
        return lax("{} IS NULL", "bool", lambda v: v is None, r.choice([N, I, T, A, F, NUMBERS[8]]))
    if how == 5:
        low, high = r.randrange(0, 400, 50), r.randrange(100, 900, 50)
        return strict(f"{{}} BETWEEN {low} AND {high}", "bool", lambda v: low <= v <= high, N)
    if how < 8:
        return r.choice([B, strict("{} IN (1, 2, 5, -1)", "bool", lambda v: v in (1, 2, 5, -1), K), strict("{} > 'name-2'", "bool", lambda v: v > b"name-2", T),
                         strict("{} LIKE 'name-1%'", "bool", lambda v: v.startswith(b"name-1"), T), strict("FAMILY({}) = 4", "bool", lambda v: v[0] == 4, A),
                         strict("{} > {}", "bool", operator.gt, N, K), strict("{} <> 'ams'", "bool", lambda v: v != b"ams", SOURCE)])
    x, y = drawn_condition(r, depth - 1), drawn_condition(r, depth - 1)
    if how == 8:
        return r.choice([strict("NOT {}", "bool", operator.not_, x), lax("{} IS NOT TRUE", "bool", lambda v: not v, x)])
    if how == 9:
        return lax("{} OR {}", "bool", lambda u, v: True if u or v else None if None in (u, v) else False, x, y)
    return lax("{} AND {}", "bool", lambda u, v: False if False in (u, v) else None if None in (u, v) else True, x, y)


# Aggregates. `of` takes a group's values that are not null. `slack` is the relative error that is allowed.

Aggregate = collections.namedtuple("Aggregate", "sql kind of input condition slack")
ANY = object()  # The manual doesn't say.


def rounded(exact):
    try:
        return float(exact)
    except OverflowError:
        return None


def total(kind, values):
    if kind == "dbl":
        return rounded(sum(map(Fraction, values)))
    exact = sum(values)
    return fit(exact) if kind == "int" else exact if abs(exact) < 10**15 else ANY if abs(exact) * 1000 <= BIG else None


def variance(values):
    exact = list(map(Fraction, values)) if not isinstance(values[0], int) else values
    return rounded(Fraction(len(exact) * sum(x * x for x in exact) - sum(exact)**2) / len(exact)**2)


def drawn_aggregate(r):
    x, anything, f = r.choice(NUMBERS), r.choice(NUMBERS + [T, A, P, W]), r.choice(["0.5", "0.99", "0.1"])
    rank = lambda v: sorted(v)[math.ceil(Fraction(f) * len(v)) - 1]
    pair = lax("{}, {}", None, lambda v, by: None if None in (v, by) else (by, v), value := r.choice([K, T, A, F]), by := r.choice([N, I, D, T]))
    sql, kind, of, given, slack = r.choice([
        *[("COUNT(*)", "int", len, SITE, 0), ("COUNT({})", "int", len, anything, 0), ("SUM({})", x.kind, lambda v: total(x.kind, v), x, 0),
          ("SUM({})", x.kind, lambda v: total(x.kind, v), x, 0), ("MIN({})", anything.kind, min, anything, 0), ("MAX({})", anything.kind, max, anything, 0)] * 2,
        ("COUNT(DISTINCT {})", "int", lambda v: len(set(v)), r.choice([anything, SOURCE, REGION]), 0),
        ("SUM(DISTINCT {})", x.kind, lambda v: total(x.kind, set(v)), x, 0),
        ("AVG({})", "dbl", lambda v: rounded(Fraction(sum(map(Fraction, v) if x.kind == "dbl" else v)) / len(v)), x, 1e-12),
        ("VAR_POP({})", "dbl", variance, r.choice([N, I, D, F]), 1e-9), ("BOOL_AND({})", "bool", all, B, 0), ("BOOL_OR({})", "bool", any, B, 0),
        (f"QUANTILE_DISC({{}}, {f})", x.kind, rank, x, 0), (f"APPROX_QUANTILE({{}}, {f})", "dbl", rank, N, 0.008),
        (f"ARG_MIN({value.sql}, {by.sql})", value.kind, lambda v: min(v)[1], pair, 0),
        (f"ARG_MAX({value.sql}, {by.sql})", value.kind, lambda v: min(u[1] for best in [max(v)[0]] for u in v if u[0] == best), pair, 0)])
    if sql.startswith("ARG"):  # The manual leaves open what a null value does.
        condition = lax("{} IS NOT NULL", "bool", lambda v: v is not None, value)
    else:
        condition = drawn_condition(r, 1) if r.random() < 0.35 else None
    return Aggregate(sql.format(given.sql) + (f" FILTER (WHERE {condition.sql})" if condition else ""), kind, of, given, condition, slack)


def nulls_last(row):
    return [(1, 0) if value is None or value is ANY else (0, value) for value in row]


class Query:
    """Keys, then a count, then aggregates. It may have a filter, a window, a HAVING and a top N."""

    def __init__(self, r, options=(), shape=None):
        self.keys = list({key.sql: key for key in (r.choice(RARE_KEYS if r.random() < 0.06 else KEYS) for _ in range(r.choice([0, 1, 1, 1, 2, 2, 3, 5])))}.values())
        self.aggregates = [Aggregate("COUNT(*)", "int", len, SITE, None, 0)] + [drawn_aggregate(r) for _ in range(r.randrange(1, 6))]
        self.where = drawn_condition(r) if r.random() < 0.7 else None
        self.shape, self.size = shape or r.choice(["plain"] * 6 + ["HOP", "HOP", "TUMBLE", "LAGGED"]), r.choice([2, 3, 6])
        self.least, self.limit = r.choice([0, 0, 0, 2, 5]), r.choice([None, None, 5, 40]) if self.keys else None
        self.options = [*options] + ["rank_first = 'always'"] * (bool(self.limit) and r.random() < 0.4)
        self.kinds = [each.kind for each in self.keys + self.aggregates]
        self.slacks = [0] * len(self.keys) + [each.slack for each in self.aggregates]

    def text(self, name):
        size, second = f"INTERVAL '{self.size}' SECOND", "INTERVAL '1' SECOND"
        source = "m" if self.shape == "plain" else f"{self.shape}(TABLE m, DESCRIPTOR(ts), {second + ', ' if self.shape == 'HOP' else ''}{size})"
        if self.shape == "long":
            source = "HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '2' HOUR)"
        groups = [str(n + 1) for n in range(len(self.keys))] + ["window_start", "window_end"] * (self.shape != "plain")
        return (f"QUERY {name} " + f"WITH ({', '.join(self.options)}) " * bool(self.options) + "AS SELECT "
                + ", ".join(f"{each.sql} AS c{n}" for n, each in enumerate(self.keys + self.aggregates)) + f" FROM {source}"
                + (f" WHERE {self.where.sql}" if self.where else "") + f" GROUP BY {', '.join(groups)}" * bool(groups)
                + f" HAVING COUNT(*) >= {self.least}" * bool(self.least) + f" ORDER BY c{len(self.keys)} DESC LIMIT {self.limit}" * bool(self.limit) + ";\n")

    def reach(self, w):
        """The seconds whose rows window w has."""
        return {"plain": range(w, w + 1), "HOP": range(w - self.size + 1, w + 1), "LAGGED": range(w - self.size, w),
                "long": range(w - 7199, w + 1) if w % 10 == 9 else range(0),
                "TUMBLE": range(w - self.size + 1, w + 1) if (w + 1) % self.size == 0 else range(0)}[self.shape]

    def answer(self, parts):
        """`parts` are the Columns of all rows that count."""
        groups = collections.defaultdict(lambda: [[] for _ in self.aggregates])
        if not self.keys and self.shape == "plain":
            groups[()]
        for c in parts:
            kept = [n for n, keep in enumerate(c(self.where)) if keep] if self.where else range(len(c.rows))
            keys = list(zip(*map(c, self.keys))) if self.keys else [()] * len(c.rows)
            lists = [groups[keys[n]] for n in kept]
            for place, each in enumerate(self.aggregates):
                values, passes = c(each.input), each.condition and c(each.condition)
                for n, its in zip(kept, lists):
                    if values[n] is not None and (not each.condition or passes[n]):
                        its[place].append(values[n])
        order = lambda key: (-len(groups[key][0]) * bool(self.limit), nulls_last(key))
        chosen = sorted((key for key in groups if len(groups[key][0]) >= self.least), key=order)[:self.limit or 10_000]
        return [[*key, *(each.of(v) if v else 0 if each.sql.startswith("COUNT") else None for each, v in zip(self.aggregates, groups[key]))] for key in chosen]

    def difference(self, wanted, rows):
        """What is wrong with a window's rows, if anything."""
        got = [[value_of(kind, value) for kind, value in zip(self.kinds, row.values(), strict=True)] for row in rows]
        same = lambda x, y, slack: x is ANY or x == y or slack and None not in (x, y) and abs(x - y) <= slack * abs(x) + 1e-320
        for n, (x, y) in enumerate(zip(wanted, got)):
            if not all(map(same, x, y, self.slacks)):
                return f"row {n} of {len(got)} ({len(wanted)} wanted) is {y}, not {x}"
        return len(wanted) != len(got) and f"{len(got)} rows, not {len(wanted)}"
