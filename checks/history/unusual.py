"""All other questions: each entry of Braid's list, whatever else PostgreSQL has for the same types, odd mixes of types, and odd syntax."""
import collections, itertools, re
from pathlib import Path

from ordinary import Question
from rows import WILD_ADDRESSES, WILD_FLOATS, WILD_INTEGERS, WILD_PREFIXES, WILD_TEXTS, quoted

HERE = Path(__file__).resolve().parent
LIST = HERE.parents[1] / "modules/history/src/main/resources/dev/braid/history/dialect/functions.txt"
Entry = collections.namedtuple("Entry", "section name parameters result")

# `fixed` and `numeric` are the two ways in which Braid holds a numeric.
COLUMNS = {"bool": ["up"], "int2": ["k::int2"], "int4": ["k::int4", "id::int4", "(n % 2147483648)::int4"], "int8": ["n", "k"], "fixed": ["price", "share", "n::numeric"],
           "numeric": ["(price / 7)", "(k::numeric / 4)", "(1.0 / nullif(n, 0))", "coalesce(share, price)"], "float8": ["d", "e", "e", "(CASE k WHEN 1 THEN 'NaN' WHEN 2 THEN '-Infinity' ELSE e END)"], "text": ["tag", "note"],
           "date": ["seen::date", "since::date"], "timestamp": ["seen::timestamp", "since::timestamp"], "timestamptz": ["seen", "since"],
           "interval": ["(seen - since)", "(k * interval '1 mon -1 day 00:00:01.5')"], "inet": ["addr", "net::inet", "set_masklen(addr, 9)"], "cidr": ["net"]}
TIMES = ["2027-01-31 23:59:59.999999", "2024-02-29 12:00+05:30", "1969-12-31T23:59:59.5Z", "0001-01-01", "2027-03-28 02:30", "2027-10-31 02:30-08", "12345-06-07 08:09:10",
         "0044-03-15 12:00 BC", "2027-1-5", "2027-01-05 10:00:00.1234565", "2027-02-30", "Jan 5 2027", "2027-01-05 24:00", "2027-01-05 10:00 +0530", "2027-01-05 +02", "infinity"]
SPELLINGS = {
    "bool": ["t", "FALSE", " yes ", "0", "tr"], "int2": [0, 1, -1, 3, 32767, -32768], "int4": [0, 1, -1, 2, -2, 3, " +5 ", 24, 2147483647, -2147483648, "1.5"], "int8": WILD_INTEGERS,
    "fixed": ["0", "0.005", "-2.5", "1.10", "1e3", "1.5e-3", ".5", "7.", "99999999999999999999", "0.000000000000000001", "NaN"],
    "numeric": ["0.1234567890123456789012", "-1e30", "2.5000000000000000000", "1e-25"], "float8": WILD_FLOATS + ["1e400", "-inf"], "text": WILD_TEXTS,
    "date": TIMES, "timestamp": TIMES, "timestamptz": TIMES,
    "interval": ["1 day", "24 hours", "1 mon", "30 days", "-1 year 2 mons", "1.5 days", "1 day -25:00:00", "-0:00:00.000001", "1.5 weeks", "90", "1h 30m", "1.5 months", "2 days ago",
                 "P1D", "0 s", "1 mon -1 day", "1 day 1 day", "100000 hours", "1 min 01:00", "1.5 days 01:00", "0.5 ms"],
    "inet": WILD_ADDRESSES + ["10.0.0.9/8", "10.0.0.9/32", "2001:DB8:0::1/64", "::1.2.3.4", "010.0.0.9", "10.1", "10.0.0.9/33", " 10.0.0.9"],
    "cidr": WILD_PREFIXES + ["10.0.0.9", "10.0.0.0", "10.0.0.9/8", "10/8", "2001:0DB8::/32"]}
TYPES = list(COLUMNS)
SMALL = ["0", "1", "2", "-1", "-2", "3", "5", "24", "k::int4"]
LIKES = ["%", "_", "a%", "%a_", "_\\_%", "%\\%%", "\\\\", "a\\b", "é", "%É%", "", "%!%%", "a#_b", "__", "%o%", "a_b"]
PATTERNS = ["a", "^a.*b$", "^.$", "(ab)+", "a|^$", "[a-f]{2}", "[^a]", "\\d+", "a\\.c", "\\w", "a.b", "(?i)a", "a*?", "\\\\", "[[:alpha:]]", "b$", "()", "a{,2}", "%", "_+", "a%|e_", "\\%", "[%_]", "a||b", ")"]
SPECIAL = {
    ("like", 1): LIKES, ("ilike", 1): LIKES, ("~~", 1): LIKES, ("~~*", 1): LIKES, ("~", 1): PATTERNS, ("!~", 1): PATTERNS, ("similar to", 1): PATTERNS + LIKES,
    ("to_char", 1): ["YYYY-MM-DD\"T\"HH24:MI:SS.MS", "Dy DD Mon", "Day, Month", "IYYY/IW Q", "HH12:MI AM US", "YYYYMMDD", "YYYY-MM-DDTHH24", "DDD", "yyyy", "FMDD", "MMM", "SSSS", "MMSS MISS", "DDMon", "DDDy"],
    ("strftime", 1): ["%Y-%m", "%d %b %H:%M:%S", "%a"], ("timezone", 0): ["UTC", "Europe/Amsterdam", "America/New_York", "Asia/Kolkata", "+02", "EST", "Etc/GMT+5"]}
FRACTIONS = ["0", "1", "0.5", "0.07", "0.95", "0.3", "0.99"]
ORDERED = {"string_agg", "any_value"}
SIGNS = "+ - * / % ^ || = <> < <= > >= & | # << <<= >> >>= && AND OR LIKE".split() + ["IS DISTINCT FROM"]


def entries():
    section, found = "", []
    for line in LIST.read_text().splitlines():
        section = line if line.startswith("[") else section
        if not line.startswith("# ") and (entry := re.fullmatch(r"([^(]+)\((.*?)\) (\S+) = .*", line)) and entry[3] != "refused":
            for name in entry[1].split(","):
                for choice in itertools.product(*(each.split("|") for each in entry[2].split(", ") if each)):
                    found.append(Entry(section, name, tuple(choice[0] if each == "same" else each for each in choice), entry[3]))
    return found


def type_name(kind):
    return "numeric" if kind.startswith("fixed") else kind


class Unusual:
    def __init__(self, draw, others):
        """`others` has the name and the parameters of each function and operator of PostgreSQL's."""
        self.draw, self.entries, self.others = draw, entries(), others
        self.scalars = [entry for entry in self.entries if entry.section in ("[casts]", "[functions]")]
        self.written = [line for line in (HERE / "written-questions.sql").read_text().splitlines() if line and not line.startswith("--")]

    def pick(self, *options):
        return self.draw.choice(options)

    def constant(self, kind):
        return f"{quoted(self.pick(*SPELLINGS[kind]))}::{type_name(kind)}"

    def value(self, kind, depth=0):
        if depth > 0:
            giving = [each for each in self.scalars if re.sub(r"[\d*#]$", "", each.result) == kind or each.result == kind or (each.result == "same" and each.parameters[0] == kind)]
            return self.call(self.pick(*giving), lambda kind: self.value(kind, depth - 1))[0]
        return self.pick(*[self.pick(*COLUMNS[kind])] * 12, *[self.constant(kind)] * 5, f"NULL::{type_name(kind)}")

    def loose(self, kind=None):
        """Of any type, or of none."""
        kind = kind or self.pick(*TYPES)
        return self.pick(*[self.value(kind)] * 5, quoted(self.pick(*SPELLINGS[kind])), self.pick("NULL", "1", "2", "-1.5", "0.10", "3000000000"))

    def argument(self, entry, place, value, shared):
        name, kind = entry.name, entry.parameters[place]
        if kind.startswith("'"):
            return kind
        if (name, place) in SPECIAL:
            return quoted(self.pick(*SPECIAL[name, place]))
        if name == "::" and kind == "text":
            target = entry.result
            return self.pick(f"{value(target)}::text", f"(CASE WHEN id > 0 THEN {quoted(self.pick(*SPELLINGS[target]))} END)")
        if name == "left_out":
            return ["'kept'", "tag", "seen"][place]
        if kind == "places" or name == "ntile":
            return self.pick("1", "2", "5", "18")
        if "quantile" in name and place == 1 or "percentile" in name and place == 0:
            return self.pick(*FRACTIONS) + "::float8"
        if kind == "int4" and name.isidentifier() and entry.section != "[aggregates]" and place > 0 and name != "mod" and "percentile" not in name:
            return self.pick(*SMALL)
        if name in ("date_bin", "time_bucket") and place == 0:
            return self.pick("interval '15 min'", "interval '1 day'", "interval '7 s'", value(kind))
        if kind == "other":
            return "id"
        return value(shared if kind in ("any", "astext") else kind)

    def call(self, entry, value):
        """Braid's text, and PostgreSQL's."""
        shared = self.pick(*TYPES)
        name, given = entry.name, [self.argument(entry, place, value, shared) for place in range(len(entry.parameters))]
        if name == "::":
            text = f"CAST({given[0]} AS {type_name(entry.result)})"
        elif name in ("like", "ilike", "similar to"):
            text = f"({given[0]} {name} {' ESCAPE '.join(given[1:])})"
        elif not name.isidentifier():
            text = f"({given[0]} {name} {given[1]})" if given[1:] else f"({name} {given[0]})"
        elif name in ("extract", "position"):
            text = f"extract({given[0]} FROM {given[1]})" if name == "extract" else f"position({given[1]} IN {given[0]})"
        elif entry.section == "[within groups]":
            text = f"{name}({given[0]}) WITHIN GROUP (ORDER BY {given[1]}{self.pick('', ' DESC')})"
        else:
            text = f"{name}({', '.join(given) or '*' * (name == 'count')}{' ORDER BY id' * (name in ORDERED)})"
        if entry.section == "[windows]":
            text += f" OVER (PARTITION BY up ORDER BY {self.value(self.pick(*TYPES))}{', id' * bool(given or name == 'row_number')})"
        if name.startswith("approx_"):
            # These promise no value, so they are compared where only one is possible.
            given[0] = f"CASE WHEN id = {self.draw.randint(1, 30)} THEN {'k' if entry.parameters[0] == 'int8' else 'e'} END"
            text = f"{name}({', '.join(given)})"
        if "other" in entry.parameters:
            return text, text[:-1] + " ORDER BY id)"
        if name == "median" or "quantile" in name:
            return text, f"percentile_{'cont' if name in ('median', 'quantile_cont') else 'disc'}({(given + ['0.5'])[1]}) WITHIN GROUP (ORDER BY {given[0]})"
        return text, text.replace("round(", "round_float(", 1) if name == "round" and "beyond" in entry.section else text

    def of_entries(self, some, table, is_plain=False):
        """They must all be aggregates, or none."""
        calls = [self.call(entry, (lambda kind: self.pick(*COLUMNS[kind])) if is_plain else self.value) for entry in some]
        sums = is_aggregate(some[0])
        where = "" if is_plain and table != "wild" and len(some) > 1 else self.some_rows()
        rest = f" FROM {'kept' if any(entry.name == 'left_out' for entry in some) else table}{where}{' GROUP BY up' * sums}"
        ours, theirs = (f"SELECT {'up' if sums else 'id'}, " + ", ".join(f"{call[side]} AS c{place}" for place, call in enumerate(calls)) + rest for side in (0, 1))
        return Question(ours, "sums" if sums else "text", theirs=theirs, entries=tuple(some))

    def some_rows(self):
        """An error in one row refuses them all."""
        return self.pick("", f" WHERE id % 4 = {self.draw.randrange(4)}", *[f" WHERE id % 15 = {self.draw.randrange(15)}"] * 2)

    def of_rows(self, expression):
        return Question(f"SELECT id, {expression} FROM {self.pick('wild', 'wild', 'plain')}{self.some_rows()}", "text")

    def question(self):
        return self.pick(*[self.listed] * 5, self.nested, self.nested, self.unlisted, self.unlisted, self.mixed, self.mixed, self.mixed, self.bare)()

    def listed(self):
        return self.of_entries([self.pick(*self.entries)], "wild")

    def nested(self):
        return self.of_rows(self.value(self.pick(*TYPES), 2))

    def unlisted(self):
        name, parameters, sums = self.pick(*self.others)
        given = [self.value(self.pick("fixed", "numeric") if kind == "numeric" else kind) if kind != "int4" else self.pick(*SMALL) for kind in parameters]
        if sums:
            return Question(f"SELECT {name}({', '.join(given)}{' ORDER BY id' * (name in ORDERED)}) FROM wild{self.some_rows()}", "sums")
        return self.of_rows(f"{name}({', '.join(given)})" if name.isidentifier() else " ".join([*given[:-1], name, given[-1]]))

    def mixed(self):
        """PostgreSQL's rules choose the types."""
        family = self.pick(TYPES, *[TYPES[1:7]] * 3, TYPES[8:12], TYPES[8:11], TYPES[12:])
        a, b, c = (self.loose(self.pick(*family)) for _ in range(3))
        entry = self.pick(*self.scalars)
        return self.pick(*map(self.of_rows, [
            *[f"{a} {self.pick(*SIGNS[:13])} {b}"] * 3, f"{self.pick('coalesce', 'greatest', 'least', 'concat')}({a}, {b}, {c})", f"nullif({a}, {b})", f"CASE WHEN up THEN {a} ELSE {b} END",
            f"{a} {self.pick('IN', 'NOT IN')} ({b}, {c})", f"{a} BETWEEN {b} AND {c}", f"{a} {self.pick('= ANY', '<> ALL', '< ANY', '>= ALL')} (ARRAY[{b}, {c}])", f"({a}, k) < ({b}, 2)",
            f"CAST({a} AS {self.pick(*map(type_name, TYPES), 'numeric(5, 1)', 'varchar(2)', 'real', 'char(3)', 'time', 'json')})",
            *[self.call(entry, lambda kind: self.loose(self.pick(kind, kind, self.pick(*TYPES))))[0]] * 4]),
            Question(f"SELECT {a} FROM wild WHERE id < 4 {self.pick('UNION', 'UNION ALL', 'EXCEPT', 'INTERSECT ALL')} SELECT {b} FROM wild WHERE id < 6"))

    def bare(self):
        """Precedence decides."""
        term = lambda: self.pick("", "", "", "", "- ", "NOT ") + self.pick("k", "id", "2", "3", "1.5", "k", "up", "'1'", "NULL") + self.pick(*[""] * 9, "::int", "::text", " IS NULL", " IN (1, 2)")
        signs = self.pick(SIGNS[:6], SIGNS[:5] + SIGNS[13:16], SIGNS)
        return self.of_rows(term() + "".join(f" {self.pick(*signs)} {term()}" for _ in range(self.draw.randint(2, 3))))

    def by_hand(self):
        """A line may give PostgreSQL's text after Braid's."""
        texts = [line.split("  -- ") for line in self.written]
        return [Question(each[0], "values", "ORDER BY" in each[0].rsplit(")", 1)[-1], each[-1]) for each in texts]


def is_aggregate(entry):
    return entry.section.startswith(("[aggregates", "[within"))
