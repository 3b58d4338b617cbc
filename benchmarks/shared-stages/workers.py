#!/usr/bin/env python3
"""Runs small.yaml on the checkout in the current directory, and prints the query threads' CPU for each row. It needs no profiler."""
import pathlib, re, subprocess, sys, tempfile, time

SETTLE, SECONDS = 70, 20


def worker_nanos(out):
    """By thread, since threads come and go."""
    nanos = {}
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            if "--name" in (process / "cmdline").read_text().split("\0") and (process / "cwd").resolve() == out:
                nanos |= {task: int((task / "schedstat").read_text().split()[0])
                          for task in process.glob("task/*") if "worker" in (task / "comm").read_text()}
        except OSError:
            pass
    return nanos


with tempfile.TemporaryDirectory() as directory:
    out = pathlib.Path(directory, "run").resolve()
    lab = subprocess.Popen(["bin/braid", "lab", "run", pathlib.Path(__file__).with_name("small.yaml"), "--out", out, "--set", "duration=80",
                            *sys.argv[1:]], stdout=subprocess.PIPE, text=True)
    lab.stdout.readline()
    time.sleep(SETTLE)
    before = worker_nanos(out)
    after = dict(before)
    end = time.time() + SECONDS
    while (left := end - time.time()) > 0:
        time.sleep(min(1, left))
        after |= worker_nanos(out)
    nanos = sum(after.values()) - sum(before.values())
    report = lab.communicate()[0]
    rows = float(re.search(r"Load +([\d,]+)", report)[1].replace(",", "")) * SECONDS
    print(f"Stages {nanos / rows:.0f} ns a row.", report.splitlines()[-1])
