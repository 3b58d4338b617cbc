#!/usr/bin/env python3
"""A query made by 0.3 has `ORDER BY ABS(v)`, where `v` is both a selected name and an input column. The upgrade must be refused, say how
to mend it, and leave the query running on 0.3. It is then dropped, and restored after the upgrade. It must give the rows that it gave, or the restore must name it in `problems`.
If it is refused, the problem must say how to mend it. The control's query must be restored.
--control selects the column by another name. Needs a built 0.3 in $RELEASE_0_3 (default ../release-0.3)."""
from rig import *

NAME = "d" if CONTROL else "v"
SQL = f"""CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT);
CREATE QUERY worst AS SELECT k, v - 100 AS {NAME} FROM m ORDER BY ABS({NAME}) DESC LIMIT 1;"""
c = Cluster({"ams": dict(nodes=3, streams=["m"])}, SQL, heap="256m", patience=5)
new, c.home = c.home, os.path.join(HOME, os.environ.get("RELEASE_0_3", "../release-0.3"))


def rows():
    console = c.watch("ams-1", "worst", this_window() + 2)
    need(console.reaches(this_window() + 5), f"no windows: {console.end or console.status}")
    console.stopping = True
    return need([event["rows"] for event in list(console.windows) if event["rows"]], "no rows")[-1]


def is_running():
    return any(query["name"] == "worst" for query in c.must("queries")["queries"])


def test():
    Probe(c, c.at["ams"][:3], "ams-probe", lambda: [{"k": 1, "v": 10}, {"k": 2, "v": 120}], "m")
    before = rows()
    backups = {"0.3's backup": c.must("catalog")}
    old, c.home = c.home, new
    c.stop()
    if not CONTROL:
        c.start(*c.nodes)
        if not eventually(lambda: len(c.exited()) == 3) or not all(re.search("query worst can't be planned.*another name", c.log(node)) for node in c.nodes):
            return "the upgrade was not refused with the query's mend"
        c.stop()
        c.home = old
        c.form()
        if rows() != before:
            return "the refused upgrade changed the rows"
        c.must("queries/worst", method="DELETE")
        time.sleep(10)  # Until every node has stored that.
        c.stop()
        c.home = new
    c.form()
    need(eventually(lambda: not c.must("status")["problems"]), "the upgrade did not end")
    if CONTROL:
        need(rows() == before, "the upgrade itself changed the rows")
        backups["this release's backup"] = c.must("catalog")
    wrong = []
    for which, backup in backups.items():
        if is_running():
            c.must("queries/worst", method="DELETE")
        answer = c.must("catalog/restore", backup)
        if not is_running():
            say(which, answer)
            if CONTROL or not any("worst" in problem and "another name" in problem for problem in answer["problems"]):
                wrong.append(f"{which} leaves `worst` out, with the problems {answer['problems']}")
            continue
        after = rows()
        say(which, backup["queries"][0].get("plan"), c.must("catalog")["queries"][0]["plan"], answer, before, "->", after)
        if after != before and not any("worst" in problem for problem in answer["problems"]):
            wrong.append(f"{which} is restored with no problem named, and `worst` gives {after} where it gave {before}")
    return "; ".join(wrong)


c.form()
conclude(test())
