"""Ordinary questions: the SQL of reports and dashboards, in the forms of PostgreSQL's tutorial and its commonest functions.

They are drawn with no look at Braid's list of functions. Each has one right answer: ties are broken wherever their order shows."""
import collections

from rows import ADDRESSES, NOTES, PREFIXES, TAGS, quoted

# `shows` is "text" if even the spelling of values is fixed, "values" if equal ones may stand for each other, and "sums" if floats were summed.
Question = collections.namedtuple("Question", "sql shows is_ordered theirs entries", defaults=("values", False, None, ()))

COLUMNS = {"int": ["k", "n", "id"], "numeric": ["price", "share"], "float": ["d", "e"], "text": ["tag", "note"], "time": ["seen", "since"], "bool": ["up"],
           "inet": ["addr"], "cidr": ["net"]}
CONSTANTS = {
    "int": ["0", "1", "2", "3", "10", "100", "1000", "-1"], "numeric": ["0.5", "1.25", "100.0", "0.005", "1e3", "0"], "float": ["0.5::float8", "100", "2.5"],
    "text": list(map(quoted, TAGS + NOTES)), "bool": ["true", "false"], "date": ["DATE '2027-01-02'", "'2027-02-01'::date"],
    "time": ["TIMESTAMPTZ '2027-01-02 12:00:00+02'", "TIMESTAMP '2027-01-01 06:30'", "'2027-01-15T00:00:00Z'::timestamptz", "to_timestamp(1798848000)"],
    "interval": ["INTERVAL '1 day'", "INTERVAL '90 minutes'", "INTERVAL '1 month'", "'15 min'::interval", "INTERVAL '7' DAY", "INTERVAL '1 hour 30 seconds'"],
    "inet": [f"inet {quoted(each)}" for each in ADDRESSES], "cidr": [f"{quoted(each)}::cidr" for each in PREFIXES]}
QUOTED = {"time": ["2027-01-02", "2027-01-01 12:00", "2027-01-03T00:00:00.000Z", "2027-02-01 00:00:00-05"], "date": ["2027-01-02"], "interval": ["2 days", "01:30:00"],
          "inet": ADDRESSES + ["2001:DB8::1", "2001:0db8:0:0:0:0:0:1", "10.0.0.9/32"], "cidr": PREFIXES + ["2001:DB8:0::/48", "10.0.0.9"], "int": ["1", "3"]}
FORMS = {
    "int": """({int} + {int}) | ({int} - {int}) | ({int} * 10) | ({int} / 7) | ({int} / nullif({int}, 0)) | ({int} % 5) | abs({int}) | length({text}) | {bool}::int
        | round({numeric})::bigint | {float}::bigint | strpos({text}, 'a') | family({inet}) | masklen({cidr}) | ({date} - {date}) | extract(hour FROM {time})::int""",
    "numeric": """({numeric} + {numeric}) | ({numeric} - {int}) | ({numeric} * {int}) | ({numeric} * {numeric}) | ({int} / 1000.0) | (100.0 * {int} / nullif({int}, 0)) | ({numeric} / 3)
        | round({numeric}, 1) | round({numeric}) | floor({numeric}) | ceil({numeric}) | trunc({numeric}, 2) | abs({numeric}) | {int}::numeric | {float}::numeric | round({float}::numeric, 2)
        | CAST({numeric} AS numeric(20, 3)) | extract(epoch FROM {time}) | extract(epoch FROM {interval}) | extract(dow FROM {time}) | extract(year FROM {time})
        | (floor(extract(epoch FROM {time}) / 300) * 300) | (extract(hour FROM {time}) + extract(minute FROM {time}) / 60)""",
    "float": """({float} + {float}) | ({float} * {int}) | ({float} / 1000) | ({float} - {numeric}) | {int}::float8 | {numeric}::double precision | ({int}::float / nullif({int}, 0))
        | round({float}::float8) | floor({float}::float8) | abs({float}) | sqrt(abs({float})) | power({float}, 2) | ln(1 + abs({int})) | date_part('hour', {time}) | date_part('epoch', {time})""",
    "text": """lower({text}) | upper({text}) | ({text} || '-' || {text}) | ({text} || ' ' || {int}) | trim({text}) | substring({text} FROM 2 FOR 3) | substr({text}, 2) | left({text}, 2)
        | right({text}, 3) | replace({text}, 'a', 'o') | split_part({text}, ' ', 1) | concat({text}, ':', {int}) | concat_ws('/', {text}, {numeric}, {inet}) | lpad({int}::text, 4, '0')
        | {int}::text | {numeric}::text | {time}::text | {cidr}::text | host({inet}) | to_char({time}, 'YYYY-MM-DD HH24:MI') | to_char({time}, 'Mon YYYY') | md5({text})""",
    "time": """date_trunc('hour', {time}) | date_trunc('day', {time}) | date_trunc('week', {time}) | date_trunc('month', {time}) | ({time} + {interval}) | ({time} - {interval})
        | date_bin('15 minutes', {time}, '2027-01-01') | {date}::timestamptz | ({time} AT TIME ZONE 'UTC') | ({time} AT TIME ZONE 'Europe/Amsterdam') | to_timestamp(1798761600 + {int})""",
    "date": "{time}::date | date({time}) | ({date} + 7) | CAST({time} AS date)",
    "interval": "({time} - {time}) | ({int} * INTERVAL '1 second') | ({interval} + {interval}) | ({interval} / 2)",
    "inet": "set_masklen({inet}, 24) | {cidr}::inet",
    "cidr": "network(set_masklen({inet}, 16)) | {inet}::cidr",
    "bool": """({bool} AND {bool}) | ({bool} OR {bool}) | (NOT {bool}) | ({bool} IS NOT TRUE) | ({text} LIKE 'a%') | ({text} NOT LIKE '%o_') | ({text} ILIKE '%time%') | ({text} LIKE '%\\_%')
        | ({text} ~ '^[a-f]+') | ({text} ~ '(^|\\ )3356$') | ({inet} <<= {cidr}) | ({cidr} >>= '10.0.0.9') | ({inet} << '10.0.0.0/8')"""}
FORMS = {kind: [form.strip() for form in (text.replace("\n", " ") + " ").split(" | ")] for kind, text in FORMS.items()}
KINDS = ["int"] * 4 + ["numeric"] * 3 + ["text"] * 3 + ["time"] * 3 + ["float"] * 2 + ["bool", "date", "interval", "inet", "cidr"]
SORTED = [kind for kind in KINDS if kind != "bool"]
AGGREGATES = """count(*) | count(*) | count({any}) | count(DISTINCT {any}) | sum({int}) | sum({int}) | sum({numeric}) | avg({int}) | avg({numeric}) | min({sorted}) | max({sorted})
    | round(avg({int}), 2) | (100 * sum({int}) / nullif(sum({int}), 0)) | round(100.0 * count(*) FILTER (WHERE {bool}) / nullif(count(*), 0), 1) | (sum({int}) / count(*))
    | sum({int}) FILTER (WHERE {bool}) | coalesce(sum({numeric}), 0) | sum(CASE WHEN {bool} THEN {numeric} ELSE 0 END) | CASE WHEN count(*) > 3 THEN sum({numeric}) ELSE 0.005 END
    | (max({time}) - min({time})) | bool_or({bool}) | bool_and({bool}) | stddev({int}) | percentile_disc(0.95) WITHIN GROUP (ORDER BY {int})
    | string_agg({text}, ', ' ORDER BY @id) | string_agg(DISTINCT @tag, ',' ORDER BY @tag) | avg({interval})""".replace("\n", " ").split(" | ")
SUMS_OF_FLOATS = ["sum({float})", "avg({float})", "stddev({float})", "percentile_cont(0.5) WITHIN GROUP (ORDER BY {float})", "percentile_cont(0.99) WITHIN GROUP (ORDER BY {int})"]
OVER_ROWS = ["row_number()", "lag({any})", "lead({int}, 2, 0)", "first_value({any})", "last_value({any})", "ntile(4)", "sum({int})", "avg({numeric})", "max({sorted})", "count(*)"]
OVER_PEERS = ["rank()", "dense_rank()", "percent_rank()", "cume_dist()", "sum({numeric})", "count({any})", "avg({int})"]


class Ordinary:
    def __init__(self, draw, table):
        self.draw, self.table, self.names = draw, table, [""]

    def pick(self, *options):
        return self.draw.choice(options)

    def chance(self, share):
        return self.draw.random() < share

    def fill(self, form, depth=1):
        """The first operand of a form has a column in it."""
        pieces = form.strip().replace("@", self.names[0]).replace("}", "{").split("{")
        for place in range(1, len(pieces), 2):
            kind = {"any": self.pick(*KINDS), "sorted": self.pick(*SORTED)}.get(pieces[place], pieces[place])
            pieces[place] = self.value(kind, depth, may_be_constant=place > 1)
        return "".join(pieces)

    def value(self, kind, depth=2, may_be_constant=False):
        if may_be_constant and self.chance(0.4):
            return self.pick(*CONSTANTS[kind])
        if kind in COLUMNS and (depth <= 0 or self.chance(0.4)):
            return self.pick(*self.names) + self.pick(*COLUMNS[kind])
        if depth <= 0:
            return self.fill(FORMS[kind][0], 0)
        if kind == "bool" and self.chance(0.65):
            return self.comparison(depth - 1)
        if self.chance(0.15):
            return self.fill(self.pick("coalesce({#}, {#})", "CASE WHEN {bool} THEN {#} ELSE {#} END", "CASE @k WHEN 1 THEN {#} WHEN 2 THEN {#} END", "nullif({#}, {#})",
                                       "greatest({#}, {#})", "least({#}, {#})").replace("#", kind), depth - 1)
        return self.fill(self.pick(*FORMS[kind]), depth - 1)

    def comparison(self, depth):
        kind = self.pick(*KINDS)
        constant = lambda: quoted(self.pick(*QUOTED[kind])) if kind in QUOTED and self.chance(0.6) else self.pick(*CONSTANTS[kind])
        sign, left = self.pick("=", "<>", "<", "<=", ">", ">="), self.value(kind, depth)
        other = self.pick("int", "numeric", "float") if kind in ("int", "numeric", "float") else kind
        return "(" + self.pick(f"{left} {sign} {constant()}", f"{left} {sign} {constant()}", f"{left} {sign} {self.value(other, depth)}", f"{left} IS {self.pick('', 'NOT ')}NULL",
                               f"{left} BETWEEN {constant()} AND {constant()}", f"{left} {self.pick('', 'NOT ')}IN ({constant()}, {constant()})",
                               f"{left} IS DISTINCT FROM {constant()}", f"{left} = ANY (ARRAY[{', '.join(self.draw.sample(CONSTANTS[kind], 2))}])") + ")"

    def some(self, make, most=3):
        return [make() for _ in range(self.draw.randint(1, most))]

    def anything(self, depth=2):
        return self.value(self.pick(*KINDS), depth)

    def where(self):
        return " WHERE " + self.value("bool") if self.chance(0.55) else ""

    def direction(self):
        return self.pick("", "", " DESC", " DESC NULLS LAST", " NULLS FIRST")

    def source(self):
        self.names = [""]
        if self.chance(0.75):
            return self.table
        self.names = ["a.", "b."]
        on = self.pick("ON a.k = b.k", "ON a.tag = b.tag", "USING (k)", "ON a.id = b.id AND b.up", "ON a.net = b.net", "ON a.addr = b.addr")
        return self.pick(*[f"{self.table} a {self.pick('', 'LEFT ', 'LEFT ', 'RIGHT ', 'FULL ')}JOIN lookup b {on}"] * 4, f"{self.table} a JOIN lookup b ON a.addr <<= b.net")

    def question(self):
        return self.pick(*[self.rows] * 4, *[self.groups] * 6, self.distinct, self.windows, self.windows, self.subquery, self.subquery, self.sets, self.steps, self.steps)()

    def limit(self):
        return self.pick("", "", " LIMIT 10", " LIMIT 5 OFFSET 2")

    def rows(self):
        source = self.source()
        items, is_ordered = self.some(self.anything), self.chance(0.6)
        order = f" ORDER BY {self.anything(1)}{self.direction()}, {', '.join(name + 'id' for name in self.names)}{self.limit()}"
        return Question(f"SELECT {', '.join(items)} FROM {source}{self.where()}{order * is_ordered}", "text", is_ordered)

    def groups(self):
        source, where = self.source(), self.where()
        keys = self.some(lambda: self.anything(1), 2) * self.chance(0.85)
        sums = self.some(lambda: self.fill(self.pick(*AGGREGATES).replace("ORDER BY @id", "ORDER BY " + ", ".join(name + "id" for name in self.names))))
        floats = [self.fill(self.pick(*SUMS_OF_FLOATS))] * self.chance(0.25)
        items = [f"{key} AS key{place}" for place, key in enumerate(keys)] + sums + floats
        places = [str(place + 1) for place in range(len(keys))]
        by = ", ".join(self.pick(places, keys, [f"key{place}" for place in range(len(keys))]))
        having = " " + self.fill(self.pick("", "", "", " HAVING count(*) > 1", " HAVING sum({int}) / nullif(sum({int}), 0) > 0.005", " HAVING avg({numeric}) < 50"))
        order = f" ORDER BY {len(keys) + 1}{self.direction()}, {', '.join(places)}{self.limit()}" if keys and self.chance(0.6) else ""
        return Question(f"SELECT {', '.join(items)} FROM {source}{where}{f' GROUP BY {by}' * bool(keys)}{having}{order}", "sums" if floats else "values", bool(order))

    def distinct(self):
        self.names = [""]
        key = self.anything(1)
        return self.pick(Question(f"SELECT DISTINCT {key}, {self.anything(1)} FROM {self.table}{self.where()} ORDER BY 1, 2 DESC{self.limit()}", is_ordered=True),
                         Question(f"SELECT DISTINCT ON ({key}) id, {self.anything(1)} FROM {self.table} ORDER BY {key}, seen DESC, id", is_ordered=True),
                         Question(self.fill(f"SELECT tag, k, grouping(k), sum({{numeric}}) FROM {self.table} GROUP BY {self.pick('ROLLUP', 'CUBE')} (tag, k)")))

    def windows(self):
        self.names = [""]

        def call():
            partition, order = f"PARTITION BY {self.anything(1)} " * self.chance(0.6), f"ORDER BY {self.anything(1)}{self.direction()}"
            frame = self.pick("", "", " ROWS BETWEEN 2 PRECEDING AND CURRENT ROW", " ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING")
            return self.fill(self.pick(*[f"{self.pick(*OVER_ROWS)} OVER (#{order}, id{frame})".replace("#", partition)] * 3, f"{self.pick(*OVER_PEERS)} OVER ({partition}{order})",
                                       f"n / nullif(sum(n) OVER ({partition}), 0)", "sum(n) OVER (ORDER BY seen RANGE BETWEEN INTERVAL '1 day' PRECEDING AND CURRENT ROW)"))

        return Question(f"SELECT id, {', '.join(self.some(call, 2))} FROM {self.table}{self.where()} ORDER BY id", is_ordered=True)

    def subquery(self):
        kind = self.pick(*SORTED)
        self.names = ["a."]
        own = self.value(kind, 1)
        self.names = ["b."]
        inner, test, link = self.value(kind, 1), self.value("bool", 1), self.pick("b.k = a.k", "b.tag = a.tag", "b.seen < a.seen", "a.addr <<= b.net")
        start = f"SELECT a.id FROM {self.table} a WHERE"
        return Question(self.pick(
            f"{start} {own} {self.pick('IN', 'NOT IN', '> ALL', '<= ANY')} (SELECT {inner} FROM lookup b WHERE {self.pick(test, test, link)})",
            f"{start} {self.pick('', 'NOT ')}EXISTS (SELECT 1 FROM lookup b WHERE {link} AND {test})",
            f"{start} {own} >= (SELECT max({inner}) FROM lookup b WHERE {self.pick(test, link)})",
            f"SELECT a.id, (SELECT {self.fill(self.pick(*AGGREGATES))} FROM lookup b WHERE {link}) FROM {self.table} a",
            f"SELECT a.id, c.* FROM {self.table} a LEFT JOIN LATERAL (SELECT {inner} AS found FROM lookup b WHERE {link} ORDER BY b.n DESC, b.id LIMIT 2) c ON true"))

    def sets(self):
        self.names = [""]
        kinds = self.some(lambda: self.pick(*KINDS), 2)
        side = lambda table: f"SELECT {', '.join(self.value(kind, 1) for kind in kinds)} FROM {table}{self.where()}"
        order = f" ORDER BY {', '.join(str(place + 1) for place in range(len(kinds)))}{self.limit()}" * self.chance(0.5)
        return Question(f"{side(self.table)} {self.pick('UNION ALL', 'UNION ALL', 'UNION', 'UNION', 'EXCEPT', 'INTERSECT')} {side('lookup')}{order}", is_ordered=bool(order))

    def steps(self):
        self.names = [""]
        sums = self.fill(f"SELECT tag, date_trunc('day', seen) AS day, count(*) AS sent, sum({{int}}) AS lost, avg({{numeric}}) AS mean FROM {self.table}") + f"{self.where()} GROUP BY 1, 2"
        return Question(self.pick(
            f"WITH sums AS ({sums}) SELECT tag, sum(lost) / sum(sent), avg(mean), max(lost / sent) FROM sums GROUP BY tag",
            f"SELECT * FROM (SELECT *, rank() OVER (PARTITION BY tag ORDER BY lost / sent DESC) AS place FROM ({sums}) sums) ranked WHERE place <= 2",
            f"WITH sums AS ({sums}) SELECT a.tag, a.day, a.mean - b.mean AS change FROM sums a JOIN sums b ON a.tag = b.tag AND a.day = b.day + INTERVAL '1 day'",
            f"SELECT g, coalesce(sum(sent), 0) FROM generate_series(TIMESTAMPTZ '2026-12-30', '2027-01-06', INTERVAL '1 day') g LEFT JOIN ({sums}) s ON day = g GROUP BY g",
            f"SELECT name, count(s.tag) FROM (VALUES ('ams', 1.5), ('fra', 2)) v(name, least_mean) LEFT JOIN ({sums}) s ON s.tag = name AND mean > least_mean GROUP BY name"))
