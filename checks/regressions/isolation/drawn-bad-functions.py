#!/usr/bin/env python3
"""Queries call a function that misbehaves for one row, each in a way that SEED draws, WAYS of them. No node may end, a query that calls the same
method on sound rows must give every window rightly, a mend must leave no gap, and no process may outlive its node. The control sends no such row."""
from rig import *

STOPS = {
    "exit": "System.exit(3);",
    "halt": "Runtime.getRuntime().halt(0);",
    "crash": "java.lang.foreign.MemorySegment.ofAddress(8).reinterpret(8).fill((byte) 1);",
    "hoard": "while (x < 0) KEPT.add(new long[1 << 16]);",
    "overflow": "deep(0);",
    "threads": "for (int i = 0; i < 600; i++) new Thread(() -> { while (true) java.util.concurrent.locks.LockSupport.park(); }).start();",
}
GOES_ON = {
    "prints": 'for (int i = 0; i < 2000; i++) System.out.println("noise " + i); new java.io.FileOutputStream(java.io.FileDescriptor.out).write(new byte[99]);',
    "reads": "System.in.read();",
    "interrupts": "Thread.currentThread().interrupt();",
    "thread_throws": "new Thread(new java.util.ArrayDeque<String>()::remove).start();",
    "thread_overflows": "new Thread(() -> deep(0)).start();",
    "thread_exits": "new Thread(() -> { java.util.concurrent.locks.LockSupport.parkNanos(2_000_000_000); System.exit(3); }).start();",
}
# These would stop after a minute, which function-halts-or-spins waits for.
HANGS = {"spin": "while (x < 0) Thread.onSpinWait();", "sleep": "Thread.sleep(Long.MAX_VALUE);"}
WAYS = {**STOPS, **GOES_ON, **HANGS}

seed = int(os.environ.get("SEED", 1))
draw = random.Random(seed)
chosen = [draw.choice(list(kind)) for kind in (STOPS, GOES_ON, HANGS)]
chosen += draw.sample([way for way in WAYS if way not in chosen], int(os.environ.get("WAYS", 6)) - 3)
draw.shuffle(chosen)
say("seed", seed, "draws", chosen)

own_network()
functions("Bad", """public class Bad {
    static final java.util.List<long[]> KEPT = new java.util.ArrayList<>();
    static long deep(long x) { return deep(x + 1) + 1; }
    @UserFunction public static long twice(long x, String way) throws Exception { if (x < 0) switch (way) { %s default -> {} } return 2 * x; } }"""
          % " ".join(f'case "{way}" -> {{ {code} }}' for way, code in WAYS.items()))
text = lambda name, k: f"CREATE OR REPLACE QUERY q_{name} AS SELECT SUM(twice(x, '{name}')) AS got, 2 * SUM(x) AS wanted FROM measurements WHERE k IN (0, {k});"
c = Cluster({"ams": 3}, NUMBERS + "CREATE FUNCTION twice AS 'Bad.twice';" + text("sound", 0)
            + "".join(text(way, k) for k, way in enumerate(chosen, 1))).form()
c.probe("ams", rows=50, make_row=lambda: {"k": 0, "x": random.randrange(1000)})
consoles = {name: c.watch("ams-1", "q_" + name) for name in ["sound", *chosen]}
need(all(console.flows() for console in consoles.values()), "no windows flow")
all_children = lambda: [child for process in c.processes.values() for child in children(process)]


def expect(condition, otherwise):
    held = eventually(lambda: c.exited() or condition(), 90)
    if c.exited() or not held:
        bug(f"seed {seed}: " + (f"these nodes ended: {c.exited()}" if c.exited() else otherwise))


def is_running(pid):
    with contextlib.suppress(OSError):
        return open(f"/proc/{pid}/stat").read().rsplit(") ", 1)[1][0] != "Z"


# One kill is tried again, so it stops nothing. It comes first, since a second try must not be killed.
for child in [] if CONTROL else all_children():
    os.kill(child, draw.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP]))
for k, way in enumerate(chosen, 1):
    c.send(c.nodes, {"source": "hand", "rows": [{"k": k, "x": 1 if CONTROL else -1}]}, stream="measurements")
    time.sleep(draw.random() / 2)
stopping = [way for way in chosen if way in STOPS and not CONTROL]
for way in stopping:
    expect(lambda: consoles[way].end, f"{way} did not stop its query")
    say(way, consoles[way].end)
goal = this_window() + 2
for name in ["sound", *(way for way in chosen if way in GOES_ON)]:
    expect(lambda: consoles[name].last() >= goal or consoles[name].end, f"{name} stands still")
    windows = consoles[name].windows
    if consoles[name].end or [event["window"] for event in windows] != list(range(windows[0]["window"], windows[0]["window"] + len(windows))):
        bug(f"seed {seed}: {name} has ended or has a gap: {consoles[name].end}")
    if wrong := [row for event in windows for row in event["rows"] if row["got"] != row["wanted"]]:
        bug(f"seed {seed}: {name} gave {wrong}")
say("the sound query's worst window took", max(event["got"] - 1000 * (event["window"] + 1) for event in consoles["sound"].windows[3:]), "ms")

c.must("queries", "".join(f"CREATE OR REPLACE QUERY q_{way} AS SELECT COUNT(*) AS n FROM measurements;" for way in stopping) or text("sound", 0))
last = this_window() + 1
for way in stopping:
    first = consoles[way].windows[0]["window"]
    if missing := set(range(first, last + 1)) - set(c.windows_in_time("ams-2", "q_" + way, first, last, 60)):
        bug(f"seed {seed}: the mend after {way} lacks {len(missing)} windows")

left = all_children()
expect(lambda: len(left) <= 3 * max(8, os.cpu_count()), f"the nodes have {len(left)} processes")
c.kill(*c.nodes)
conclude(not eventually(lambda: not any(map(is_running, left)), 20) and f"seed {seed}: {list(filter(is_running, left))} outlived their nodes")
