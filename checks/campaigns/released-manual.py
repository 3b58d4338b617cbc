#!/usr/bin/env python3
"""released-manual.py CHECKOUT: what the manual of that built release tells users must still work, or be named in the changelog's newest section.

Its commands and options must exist. A cluster of each release then gets its examples, questions and commands, and must answer alike."""
from rig import *

OLD, wrong, counts = os.path.abspath(os.path.join(HOME, sys.argv[1])), [], collections.Counter()
STEPS = text_of(HOME + "/CHANGELOG.md").split("### Added")[0]


def compare(kind, old, new):
    counts[kind] += len(old)
    wrong.extend((kind, each) for each in sorted(set(old) - set(new)) if "`" + re.split("[ .]", each)[-1] + "`" not in STEPS)


def options(home, *command):
    page = braid(*command, "--help", home=home).stdout
    below = re.findall(r"^  ([a-z][\w-]*)[ ,]", page.partition("\nCommands:")[2], re.M)
    own = {" ".join([*command, option]) for option in re.findall(r"--[a-z][\w-]*", page.partition("\nCommands:")[0])}
    return own.union(*(options(home, *command, each) for each in below))


def calls(home):
    found, path = set(), None
    for line in open(home + "/docs/openapi.yaml"):
        if match := re.match(r"  (/\S*):", line): path = match[1]
        if match := re.match(r"    (get|put|post|delete):", line): found.add(match[1] + " " + path)
    return found


def fields(value, path):
    if isinstance(value, list): return set().union(*(fields(each, path) for each in value))
    return {path}.union(*(fields(each, path + "." + key) for key, each in value.items())) if isinstance(value, dict) else {path}


def questions():
    yield text_of(OLD + "/examples/monthly-report.sql")
    for page in "history", "recipes": yield from re.findall(r'braid sql "(.*?)"', text_of(f"{OLD}/docs/{page}.md"), re.S)
    for panel in json.load(open(OLD + "/deploy/grafana/results.json"))["panels"]:
        sql = re.sub(r"\$__timeGroupAlias\((\w+),.*?\)", r'floor(extract(epoch from \1)/60)*60 AS "time"', panel["targets"][0]["rawSql"])
        sql = re.sub(r"\$__timeFilter\((\w+)\)", r"\1 BETWEEN now() - INTERVAL '1 hour' AND now()", sql)
        yield re.sub(r"\$\{prefix.*?\}", "'192.0.2.0/24'", sql)


def use(home):
    """What succeeds on a cluster of this release, the fields of its answers, and its metrics."""
    c = Cluster({"ams": 3, "nyc": 3, "lon": 3}, text_of(OLD + "/examples/lanternet.sql"), heap="512m")
    c.home = home
    c.form()
    for site in c.at: c.probe(site)
    worked = set()

    def run(*words, by=home, text=None):
        done = braid(*words, home=by, text=text, timeout=90)
        if done.returncode == 0: worked.add(" ".join(word for word in words if "://" not in word)[:200] + (text or "")[:200])
        else: say(home, *words, (text or "")[:200], "exits", done.returncode, (done.stdout + done.stderr)[-300:])

    for path in sorted(glob.glob(OLD + "/examples/*.sql")):
        if "monthly-report" not in path: run("query", "create", "--streams", path)
    for page in "README", "docs/sql", "docs/recipes":
        for block in re.findall(r"```sql\n(.*?)```", text_of(f"{OLD}/{page}.md"), re.S):
            if "com.example" not in block: run("query", "create", "--streams", "-", text=block)
    run("query", "create", "--streams", "-", text="ALTER STREAM measurements SET (retention = '30 d');")
    time.sleep(20)
    for question in questions(): run("sql", text=question)
    run("agent", "--format", "jsonl", "--stream", "measurements", "--spool", "spool", "--to", c.urls(c.at["ams"]), by=OLD, text='{"target": "192.0.2.7", "rtt_us": 5}\n')
    open("owners.csv", "w").write("prefix,customer\n10.0.0.0/8,Aurora\n")
    for command in ("why-stale", "routes --site ams", "nodes list", "query list", "query explain anomalies", "query priority worst_prefixes low",
                    "query slice anomalies 2 --stage 2", "table load owners owners.csv --replace", "table rows owners", "ok-to-stop ams-1 --wait 60", "site trios",
                    "nodes drain lon-3", "nodes undrain lon-3", "site suspend lon", "site resume lon", "site release lon", "site add lon", "revoke probes",
                    "revoke probes --undo", "catalog retention --apply", "query drop busiest_sites", "check-config"):
        run(*command.split())
    open("backup.json", "w").write(braid("catalog", "backup", home=home).stdout)
    run("catalog", "restore", "backup.json")
    pages = ("streams", "streams/measurements", "queries", "queries/anomalies/explain", "status", "why-stale", "trios", "nodes", "routes", "network",
             "nodes/ams-1/routes", "ok-to-stop?nodes=ams-1", "revocations", "tables", "tables/owners/rows")
    answers = set().union(*(fields(c.api(page)[1], page) for page in pages))
    # These lists are empty in a calm moment.
    answers = {each for each in answers if not re.search(r"\.(problems|moves|detours|reasons|next|left_out|catching_up)\.", each)}
    metrics = set(re.findall(r"^# TYPE (\w+)", "".join(c.call(node, "/metrics")[1] for node in c.nodes), re.M))
    c.quiet.update(c.at)
    c.stop()
    for node in c.nodes: shutil.rmtree(node)
    shutil.rmtree("spool", ignore_errors=True)
    os.remove("cluster.key")
    return worked, answers, metrics


own_network()
compare("options", options(OLD), options(HOME))
compare("calls", calls(OLD), calls(HOME))
before, after = use(OLD), use(HOME)
documented = "".join(map(text_of, glob.glob(OLD + "/docs/*.md") + glob.glob(OLD + "/deploy/*/*.*")))
compare("commands", before[0], after[0])
compare("fields", before[1], after[1])
compare("metrics", {name for name in before[2] if name in documented}, after[2])
say(dict(counts))
conclude(wrong)
