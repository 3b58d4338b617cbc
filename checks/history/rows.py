"""The rows that drawn questions read, and the constants that they use."""

COLUMNS = {"id": "BIGINT", "up": "BOOLEAN", "k": "BIGINT", "n": "BIGINT", "d": "DOUBLE", "e": "DOUBLE", "price": "DECIMAL(18, 2)", "share": "DECIMAL(18, 6)",
           "tag": "VARCHAR", "note": "VARCHAR", "seen": "TIMESTAMP", "since": "TIMESTAMP", "addr": "INET", "net": "CIDR"}
IN_POSTGRES = {"DOUBLE": "float8", "VARCHAR": "text", "TIMESTAMP": "timestamptz"}
YEAR_2027, DAY = 1_798_761_600_000, 86_400_000

TAGS = ["ams", "fra", "nyc", "Tokyo", "são paulo", "a_b"]
NOTES = ["", "ok", "64500 64501 3356", " padded ", "50% lost", "it's", "Ünïcode", "eu-west-1", "a,b,,c", "timeout", "TIMEOUT"]
ADDRESSES = ["10.0.0.9", "10.0.0.30", "10.0.0.100", "9.1.1.1", "192.0.2.7", "10.1.2.3", "2001:db8::1", "2001:db8:0:1::a", "::1", "fe80::1"]
PREFIXES = ["10.0.0.0/8", "10.0.0.0/24", "10.1.0.0/16", "9.0.0.0/8", "10.0.0.9/32", "192.0.2.0/25", "2001:db8::/32", "2001:db8::/48", "0.0.0.0/0", "2001:db8::1/128"]

WILD_INTEGERS = [0, 1, -1, 2, 7, -7, 10, 9999, 10000, 32767, -32768, 2**31 - 1, -2**31, 2**31, 2**53 + 1, 2**63 - 1, -2**63, 10**15, -10**18]
# Braid stores none of the last four.
WILD_FLOATS = [0.0, 0.5, -0.5, 1.5, 2.5, -2.5, 0.1, 1 / 3, 1e-7, 1e15, 1e22, 1e23, 123456789.125, 2.0**53, 2.0**63, 2147483647.5, 1.7976931348623157e308, 5e-324,
               1e-300, -1e300, 0.49999999999999994, -0.0, "NaN", "Infinity", "-Infinity"]
WILD_TEXTS = ["", " ", "a", "A", "ab", "abab", "é", "É", "e\u0301", "ß", "İ", "ǅ", "😀", "\uffee", "%", "_", "\\", "a\\b", "a\nb", "\t1 ", "\u00a0x\u00a0", "'", '"', "1", "-1.50", "1e3", "t",
              "NULL", "x" * 70, "2027-01-05", "10.0.0.1", "1 day", "a.c", "a%c"]
WILD_TIMES = [0, -1, 1, 999, YEAR_2027, YEAR_2027 - 1, 951_782_400_000, 1_709_164_800_500, 1_711_846_800_000, 1_729_990_800_000, 1_729_992_600_000, 1_706_659_200_000,
              -12_219_292_800_001, -62_135_596_800_000, -62_135_596_800_001, -100_000_000_000_000, 253_402_300_799_999, 253_402_300_800_000, 4_102_444_800_000]
WILD_ADDRESSES = ADDRESSES + ["0.0.0.0", "255.255.255.255", "::", "::2", "::102:304", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff", "1:0:0:1::1", "1:0:1:1:1:1:1:1", "128.0.0.0"]
WILD_PREFIXES = PREFIXES + ["::/0", "::/96", "::102:300/120", "128.0.0.0/1", "255.255.255.255/32", "8000::/1", "10.0.0.0/9"]


def everyday(draw, count):
    """Measurements, with nulls, zeros and repeats. The doubles sum exactly, in any order."""
    time = lambda: YEAR_2027 + draw.choice([draw.randrange(-40 * DAY, 90 * DAY), draw.randrange(3 * DAY), draw.randrange(48) * 1_800_000])
    return with_nulls(draw, count, lambda: {
        "up": draw.random() < 0.7, "k": draw.randrange(6), "n": draw.choice([0, draw.randrange(-5, 100), draw.randrange(300_000)]),
        "d": draw.randrange(4000) / 8, "e": draw.randrange(-20, 20) / 4, "price": f"{draw.randrange(-500, 20000) / 100:.2f}", "share": f"{draw.randrange(10**6) / 10**6:.6f}",
        "tag": draw.choice(TAGS), "note": draw.choice(NOTES), "seen": time(), "since": time(), "addr": draw.choice(ADDRESSES), "net": draw.choice(PREFIXES)})


def wild(draw, count):
    pick = draw.choice
    return with_nulls(draw, count, lambda: {
        "up": draw.random() < 0.5, "k": pick([0, 1, -1, 2, -2, 3, 5, 24, 32, 100]), "n": pick(WILD_INTEGERS), "d": pick(WILD_FLOATS[:-4]), "e": pick(WILD_FLOATS[:12]),
        "price": pick(["0.00", "0.01", "-0.01", "0.50", "-0.50", "2.50", "1.25", "9999999999999999.99", "-9999999999999999.99", "10000.00", "9999.99"]),
        "share": pick(["0.000000", "0.000001", "0.005000", "-0.999999", "1.000000", "999999999999.999999", "0.333333"]),
        "tag": pick(WILD_TEXTS), "note": pick(WILD_TEXTS), "seen": pick(WILD_TIMES), "since": pick(WILD_TIMES[:12]), "addr": pick(WILD_ADDRESSES), "net": pick(WILD_PREFIXES)})


def with_nulls(draw, count, row):
    return [{"id": place + 1, **{name: None if draw.random() < 0.12 else value for name, value in row().items()}} for place in range(count)]


def quoted(text):
    return "'" + str(text).replace("'", "''") + "'"


def in_postgres(name, value):
    if value is None:
        return "NULL"
    return f"timestamptz 'epoch' + interval '{value} milliseconds'" if COLUMNS[name] == "TIMESTAMP" else quoted(value)
