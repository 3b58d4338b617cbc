#!/usr/bin/env python3
"""Runs a lab scenario with perf on its nodes, and divides their time for a row by what is on the stack.

Usage: in-cluster.py BRAID SCENARIO [lab options]. JAVA_HOME must be a JDK 25. SETTLE and SAMPLED say when and how long it samples.
"""
import collections, os, pathlib, re, subprocess, sys, tempfile, time

SETTLE, SECONDS, HERTZ = int(os.environ.get("SETTLE", 80)), int(os.environ.get("SAMPLED", 20)), 499
LATER = r"replica\.run\.Computation\.|run\.Pipeline\.(accept|complete|advance)"
KINDS = [  # The first whose patterns are all on the stack.
    ("later stages: decoding their own frames", r"Frame\.divided|InterpretedQuery\.slice"),
    ("later stages: history", LATER, r"operators\.history\."),
    ("later stages: encode", LATER, r"FrameWriter\.|FrameParts"),
    ("later stages: rank and join", LATER, r"StepNode\.|TopNode\."),
    ("later stages: decode", LATER, r"FrameReader\$Cursor\.|FrameReader\.readBlock"),
    ("later stages: merge and the rest", LATER),
    ("site stages: encode", r"FrameWriter\.|FrameParts"),
    ("site stages: the rest", r"dev\.braid\.operators\."),
    ("overlay", r"dev\.braid\.overlay\."),
    ("the rest", ""),
]


def nodes(out):
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            if "--name" in (process / "cmdline").read_text().split("\0") and (process / "cwd").resolve() == out:
                yield process.name
        except OSError:
            pass


with tempfile.TemporaryDirectory() as directory:
    out, log, data = (pathlib.Path(directory, name).resolve() for name in ("run", "log", "perf.data"))
    lab = subprocess.Popen([sys.argv[1], "lab", "run", *sys.argv[2:], "--out", out], stdout=log.open("w"), stderr=subprocess.STDOUT,
                           env=os.environ | {"JDK_JAVA_OPTIONS": "-XX:+PreserveFramePointer"})
    while not list(nodes(out)) and lab.poll() is None: time.sleep(1)
    time.sleep(SETTLE)
    pids = list(nodes(out))
    subprocess.run(["perf", "record", "-q", "-g", "-e", "cpu-clock", "-F", str(HERTZ), "-o", data, "-p", ",".join(pids), "sleep", str(SECONDS)], check=True)
    for pid in pids: subprocess.run([pathlib.Path(os.environ["JAVA_HOME"], "bin/jcmd"), pid, "Compiler.perfmap"], capture_output=True)
    spools = {spool.parent: sum(file.stat().st_size for file in spool.parent.iterdir()) for spool in out.glob("data/*/replica/*/*.w1")}
    lab.wait()
    print(log.read_text()[-700:])
    for spool, size in sorted(spools.items(), key=lambda item: item[0].name):
        if size > 1 << 20: print(f"{spool.name} on {spool.parent.parent.name} has spooled {size >> 20} MiB")
    rows = float(re.search(r"Load +([\d,]+)", log.read_text())[1].replace(",", "")) * SECONDS
    kinds, methods = collections.Counter(), collections.Counter()
    for stack in subprocess.run(["perf", "script", "-i", data, "-F", "ip,sym"], capture_output=True, text=True).stdout.split("\n\n"):
        kind = next(name for name, *patterns in KINDS if all(re.search(pattern, stack) for pattern in patterns))
        kinds[kind] += 1
        if kind.startswith("later"): methods[re.sub(r"\(.*|dev\.braid\.|^\s*\w+ ", "", stack.strip().split("\n")[0])] += 1
    for pid in pids: pathlib.Path(f"/tmp/perf-{pid}.map").unlink(missing_ok=True)
    for title, counts in ("In all", sorted(kinds.items())), ("The later stages' busiest methods", methods.most_common(int(os.environ.get("METHODS", 12)))):
        print(f"{title}: {1e9 * sum(samples for _, samples in counts) / HERTZ / rows:.0f} ns a row")
        for name, samples in counts: print(f"{1e9 * samples / HERTZ / rows:8.0f}  {name}")
