#!/usr/bin/env python3
"""Runs slice.yaml on the checkout in the current directory, and prints the stages' CPU, the traffic and the delays.

Arguments go to `braid lab run`. JAVA_HOME must be a JDK 25.
"""
import concurrent.futures, json, os, pathlib, re, statistics, subprocess, sys, tempfile, time, urllib.request

SECONDS, PERIOD_MS, SETTLE_SECONDS = 15, 10, 38
java = pathlib.Path(os.environ["JAVA_HOME"], "bin")


def nodes(out):
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
            if "--name" in words and (process / "cwd").resolve() == out:
                yield process.name
        except OSError:
            pass


def profile(pid, out):
    file = out / f"{pid}.jfr"
    subprocess.run([java / "jcmd", pid, "JFR.start", "settings=none", "+jdk.CPUTimeSample#enabled=true",
                    f"+jdk.CPUTimeSample#throttle={PERIOD_MS}ms", f"duration={SECONDS}s", f"filename={file}"],
                   capture_output=True, check=True)
    return file


def count(file):
    """A node's milliseconds in its stages, in site stages, and in all Java threads."""
    text = subprocess.run([java / "jfr", "print", "--stack-depth", "64", file], capture_output=True, text=True).stdout
    stages = site = total = 0
    for event in text.split("jdk.CPUTimeSample {")[1:]:
        millis = float(re.search(r"samplingPeriod = ([\d.]+)", event)[1])
        total += millis
        if "dev.braid.operators." in event:
            stages += millis
            site += millis if "SiteStage" in event or "SiteRunners" in event else 0
    return stages, site, total


def get(out, path):
    """The page from every node, or None while one doesn't give it."""
    try:
        token = json.loads((out / "tokens.json").read_text())["read"]
        addresses = re.findall(r'http: "?([\d.:]+)', (out / "cluster.yaml").read_text())
        requests = [urllib.request.Request(f"http://{address}{path}", headers={"Authorization": "Bearer " + token})
                    for address in addresses if ":" in address]
        return [urllib.request.urlopen(request, timeout=5).read().decode() for request in requests]
    except (OSError, ValueError):
        return None


def metric(pages, name):
    return [float(re.search(rf"^{name} (\S+)", page, re.M)[1]) for page in pages]


with tempfile.TemporaryDirectory() as directory:
    out = pathlib.Path(directory, "run").resolve()
    log = pathlib.Path(directory, "log")
    lab = subprocess.Popen(["bin/braid", "lab", "run", pathlib.Path(__file__).with_name("slice.yaml"), "--out", out,
                            "--set", "cluster.java_options=-Xms600m -Xmx1500m -XX:ActiveProcessorCount=1 -XX:+UseG1GC",
                            *sys.argv[1:]], stdout=log.open("w"), stderr=subprocess.STDOUT)
    while get(out, "/ready") is None and lab.poll() is None:
        time.sleep(1)
    time.sleep(SETTLE_SECONDS)
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        files = list(pool.map(lambda pid: profile(pid, out), nodes(out)))
        before, started = get(out, "/metrics"), time.time()
        time.sleep(SECONDS)
        after, elapsed = get(out, "/metrics"), time.time() - started
        lab.wait()
        stages, site, total = map(sum, zip(*pool.map(count, files)))
    print(log.read_text()[-1000:])
    rows = float(re.search(r"Load +([\d,]+)", log.read_text())[1].replace(",", "")) * SECONDS
    name = "braid_overlay_sent_datagrams_total"
    packets = sorted((b - a) / elapsed for a, b in zip(metric(before, name), metric(after, name)))
    delays = json.loads((out / "report.json").read_text())["delays"].values()
    print(f"Stages    {1000 * stages / rows:.2f} us a row, {1000 * site / rows:.2f} at sites; Java threads {1000 * total / rows:.2f}")
    print(f"Packets   a second from a node: least {packets[0]:.0f}, median {statistics.median(packets):.0f}")
    print(f"Queries   at least {min(d['on_time_pct'] for d in delays)}% on time, worst p99 {max(d['p99_ms'] for d in delays)} ms")
    sys.exit(lab.returncode)
