#!/usr/bin/env python3
"""disks.py SCENARIO: probes and an agent under disk faults; checks receipts against every node's windows and export.
Run it under `unshare --net --mount`, with lo up."""
import random
from rig import *
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static int on(const char *what) { char p[400]; snprintf(p, 400, "%s.%s", getenv("FLAG"), what); return !access(p, F_OK); }
static int mine(int fd) { struct stat f, d; return !fstat(fd, &f) && !stat(getenv("FLAG"), &d) && f.st_dev == d.st_dev; }
static int held(const char *name, int fd) { while (on("hang") || on("freeze")) usleep(20000); return ((int (*)(int)) dlsym(RTLD_NEXT, name))(fd); }
int fdatasync(int fd) { return held("fdatasync", fd); }
int fsync(int fd) { return held("fsync", fd); }
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) {
    while (mine(fd) && on("freeze")) usleep(20000);
    return ((ssize_t (*)(int, const void *, size_t, off64_t)) dlsym(RTLD_NEXT, "pwrite64"))(fd, b, n, at);
}
ssize_t pread64(int fd, void *to, size_t n, off64_t at) {
    struct stat f; char s[80];
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    if (!mine(fd) || fstat(fd, &f)) return real(fd, to, n, at);
    if (on("eio")) { errno = EIO; return -1; }
    if (on("sectors")) for (off64_t k = at / 4096; k * 4096 < at + (off64_t) n; k++) {
        snprintf(s, 80, "bad-%lu-%ld", f.st_ino, k);
        if (on(s)) { if (k * 4096 > at) return real(fd, to, k * 4096 - at, at); errno = EIO; return -1; }
    }
    return real(fd, to, n, at);
}
"""
N = ["a-1", "a-2", "a-3"]
def test(c):
    open(WORK + "/shim.c", "w").write(SHIM)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "shim.so", "shim.c", "-ldl"], cwd=WORK, check=True)
    for n in N:
        os.mkdir(f"{WORK}/{n}")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", f"{WORK}/{n}"], check=True)
        c.environment[n] = {"LD_PRELOAD": WORK + "/shim.so", "FLAG": f"{WORK}/{n}"}
    def flag(n, what): say(n, what); open(f"{WORK}/{n}.{what}", "w")
    def unflag(n, what): say(n, "no", what); os.remove(f"{WORK}/{n}.{what}")
    def fill(n):
        say("fill", n); subprocess.run(["dd", "if=/dev/zero", f"of={WORK}/{n}/filler", "bs=64k"], capture_output=True)
    def free(n): say("free", n); os.remove(f"{WORK}/{n}/filler")
    def restart(n, seconds=25):
        c.kill(n); c.start(n); say("restarted", n, "ready", bool(eventually(lambda: n in c.exited() or c.call(n, "/ready")[0] == 200, seconds)), c.exited())
    def wait(s): time.sleep(s); say("saved", len(saved), "late", len(late), {n: c.warnings(n) for n in N if "freeze" not in sys.argv[1]}, c.exited())
    def files(n): return [p for p in glob.glob(c.data(n) + "/**", recursive=True) if os.path.isfile(p)]
    c.form()
    stop, saved, late, odd = [], [], [], []
    first = now() // 1000 + 2
    def probe(k):
        t, home = first * 1000 - 1000, k % 3
        while True:
            time.sleep(max(0, (t + 250 - now()) / 1000))
            u = min(now(), t + 5000); last = bool(stop) and u > now() - 100
            b = {"source": f"p{k}", "from": t, "until": u, "last": last, "rows": [{"ts": x, "v": random.randrange(10**6), "t": random.randbytes(100).hex()} for x in range(t, u, 100)]}
            while True:
                s, r = c.post(N[home], b, timeout=1.5)
                if s not in (0, 429, 503): break
                home = (home + 1) % 3; time.sleep(.1)
            if s == 200:
                saved.append((b, r))
                if r["late_windows"] and max(r["late_windows"]) >= first: late.append((k, r["late_windows"]))
            else: odd.append((s, r))
            t = u
            if last: return
    probes = [spawn(probe, k) for k in range(5)]
    agent = subprocess.Popen([c.home + "/bin/braid", "agent", "--format", "jsonl", "--stream", "s", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR", "--source", "agent", "--spool", WORK + "/spool",
        "--to", ",".join(f"http://127.0.0.1:{c.ports[n]}" for n in N)], env=dict(os.environ, BRAID_TOKEN=c.token, BRAID_JAVA_OPTS="-Xmx128m -XX:TieredStopAtLevel=1"), text=True, stdin=subprocess.PIPE, stderr=open(WORK + "/agent.log", "w"), start_new_session=True)
    c.processes["agent"] = agent
    fed, live = [], {}
    def watch():
        while not stop: live.update(c.windows_in_time("a-3", "q", max(live, default=first - 1) + 1, first + 10**4, seconds=20))
    spawn(watch)
    def feed():
        while not stop:
            agent.stdin.write(json.dumps({"v": 1, "t": random.randbytes(4000).hex()}) + "\n"); agent.stdin.flush(); fed.append(1); time.sleep(.05)
        agent.stdin.close()
    spawn(feed)
    wait(10)
    s = sys.argv[1]
    if s == "full":
        fill("a-1"); wait(15); fill("a-2"); wait(20); restart("a-3"); wait(5); restart("a-1"); wait(5); free("a-2"); wait(15); free("a-1")
    if s == "full3":
        for n in N: fill(n)
        wait(20)
        for n in N: c.kill(n)
        for n in N: c.start(n)
        wait(25)
        for n in N: free(n); time.sleep(3)
    if s == "fulllost":
        fill("a-1"); wait(25); c.kill("a-2"); shutil.rmtree(c.data("a-2")); c.start("a-2"); wait(40); free("a-1")
    if s == "hang":
        flag("a-1", "hang"); wait(15); unflag("a-1", "hang"); wait(3); flag("a-2", "hang"); flag("a-3", "hang"); wait(20); unflag("a-2", "hang"); wait(12); unflag("a-3", "hang"); wait(5)
        for n in N: flag(n, "hang")
        wait(15)
        for n in N: unflag(n, "hang")
    if s == "slow":
        for _ in range(10):
            open(WORK + "/a-1.hang", "w"); time.sleep(5.6); os.remove(WORK + "/a-1.hang"); time.sleep(.1)
    if s == "release":
        fill("a-1"); fill("a-2"); wait(20); say(c.braid("status").stdout); say(c.braid("why-stale", "q").stdout)
        say(c.braid("site", "release", "a")); wait(3); free("a-1"); free("a-2")
    if s == "eioall":
        wait(25); say([(p[len(WORK):], os.path.getsize(p)) for p in files("a-1")])
        flag("a-1", "eio"); restart("a-1", 15); unflag("a-1", "eio"); say([(p[len(WORK):], os.path.getsize(p)) for p in files("a-1")]); restart("a-1")
    if s == "freeze":
        for n in N: flag(n, "freeze"); wait(12); unflag(n, "freeze"); wait(4)
        for n in N: flag(n, "freeze")
        wait(15)
        for n in N: unflag(n, "freeze")
    if s == "eio":
        wait(10); say([(p[len(WORK):], os.path.getsize(p)) for p in files("a-1")])
        for n, pick in (("a-1", lambda z: [0]), ("a-2", lambda z: [(z - 1) // 4096]), ("a-3", lambda z: [k for k in range(z // 4096 + 1) if random.random() < .1])):
            c.kill(n)
            for p in files(n):
                for k in pick(os.path.getsize(p)): open(f"{WORK}/{n}.bad-{os.stat(p).st_ino}-{k}", "w")
            flag(n, "sectors"); c.start(n); wait(25); say(c.log(n)[-700:]); say("export", c.export(n, first, now() // 1000 - 5)[0])
            unflag(n, "sectors")
            if n in c.exited(): restart(n)
    wait(20); stop.append(1)
    for p in probes: p.join(15)
    eventually(lambda: agent.poll() is not None, 15)
    say("agent", agent.poll(), open(WORK + "/agent.log").read()[-500:])
    last = now() // 1000; time.sleep(3)
    problems = [f"late {late[:4]}"] * bool(late) + [f"odd {odd[:3]}"] * bool(odd) + ["probes stuck"] * any(p.is_alive() for p in probes) + ["agent"] * (agent.poll() != 0)
    for n in N:
        status, lines = c.export(n, first - 5, last) if c.export(n, first - 5, first)[0] == 200 else c.export(n, first, last)
        if status != 200: problems.append(f"{n} export {status} {lines}"); continue
        have = {(l["source"], l["from"]): l for l in lines}
        for b, r in saved:
            l = have.get((b["source"], b["from"]))
            if b["until"] > first * 1000 and (not l or len(l["rows"]) != len(b["rows"]) or l["late_windows"] != r["late_windows"]): problems.append(f"{n} lost {b['source']} {b['from']}")
        say("agent rows", sum(len(l["rows"]) for l in lines if l["source"] == "agent"), len(fed))
        want = {}
        for l in lines:
            for row in l["rows"]:
                if row["ts"] // 1000 not in l["late_windows"]: want[row["ts"] // 1000] = want.get(row["ts"] // 1000, 0) + row["v"]
        got = c.windows_in_time(n, "q", first, last, seconds=10)
        say("late windows", sum(e["late"] for e in live.values()), "of", len(live))
        for w in range(first, last + 1):
            if w not in got or ((got[w]["rows"] or [{}])[0].get("total") or 0) != want.get(w, 0): problems.append(f"{n} window {w} {got.get(w)}")
    for n in N: shutil.copy(f"{WORK}/{n}.log", os.environ.get("TMPDIR", "/tmp") + f"/{s}-{n}.log")
    (bug if problems else fine)(f"{len(saved)} batches, first {first}; {len(problems)} problems {problems[:8]}")
test(Cluster({"a": 3}, TOTALS, jit=True, patience=6, retention="4m"))
