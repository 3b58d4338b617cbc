#!/usr/bin/env python3
"""Runs a lab scenario with perf on its nodes, and prints what the query threads spend on a row, by compiler tier and by method.

Usage: profile.py BRAID SCENARIO [lab options]. JAVA_HOME must be a JDK 25. SETTLE and SAMPLED say when and how long it samples.
"""
import bisect, collections, os, pathlib, re, subprocess, sys, tempfile, time

SETTLE, SECONDS, HERTZ = int(os.environ.get("SETTLE", 45)), int(os.environ.get("SAMPLED", 15)), 997
jcmd = pathlib.Path(os.environ["JAVA_HOME"], "bin/jcmd")


def nodes(out):
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            if "--name" in (process / "cmdline").read_text().split("\0") and (process / "cwd").resolve() == out:
                yield process.name
        except OSError:
            pass


def compiled(pid):
    """Each compiled method's start, end, tier and name."""
    text = subprocess.run([jcmd, pid, "Compiler.codelist"], capture_output=True, text=True).stdout
    return sorted((int(m[3], 16), int(m[4], 16), "tier " + m[1], m[2]) for m in re.finditer(r"^\d+ (\d) \d+ ([^( ]+).*\[0x\w+, (0x\w+) - (0x\w+)\]", text, re.M))


with tempfile.TemporaryDirectory() as directory:
    out, log, data = (pathlib.Path(directory, name).resolve() for name in ("run", "log", "perf.data"))
    lab = subprocess.Popen([sys.argv[1], "lab", "run", *sys.argv[2:], "--out", out], stdout=log.open("w"), stderr=subprocess.STDOUT)
    while not list(nodes(out)) and lab.poll() is None: time.sleep(1)
    time.sleep(SETTLE)
    pids = list(nodes(out))
    subprocess.run(["perf", "record", "-q", "-e", "cpu-clock", "-F", str(HERTZ), "-o", data, "-p", ",".join(pids), "sleep", str(SECONDS)], check=True)
    code = {pid: compiled(pid) for pid in pids}
    lab.wait()
    print(log.read_text()[-int(os.environ.get("TAIL", 900)):])
    rows = float(re.search(r"Load +([\d,]+)", log.read_text())[1].replace(",", "")) * SECONDS
    threads, tiers, methods = (collections.Counter() for _ in range(3))
    for line in subprocess.run(["perf", "script", "-i", data, "-F", "comm,pid,ip,sym,dso"], capture_output=True, text=True).stdout.splitlines():
        thread, pid, address, symbol, library = re.match(r"\s*(.+?)\s+(\d+)\s+([0-9a-f]+) (.*) \((.*)\)", line).groups()
        thread = re.sub(r"[-#\d ]+$", "", thread)
        threads[thread] += 1
        if not re.search("work|query", thread): continue
        address = int(address, 16)
        start, end, tier, name = code[pid][bisect.bisect(code[pid], (address, 1 << 64)) - 1]
        if not start <= address < end:
            tier, name = ("interpreter and stubs",) * 2 if "perf-" in library else ("kernel" if "kernel" in library else "native", symbol)
        tiers[tier] += 1
        methods[f"{name.removeprefix('dev.braid.')} ({tier})"] += 1
    for title, counts, most in ("Threads", threads, 8), ("Query threads", tiers, 8), ("Their methods", methods, int(os.environ.get("METHODS", 30))):
        print(f"{title}: {1e9 * counts.total() / HERTZ / rows:.0f} ns a row")
        for name, samples in counts.most_common(most): print(f"{1e9 * samples / HERTZ / rows:8.0f}  {name}")
