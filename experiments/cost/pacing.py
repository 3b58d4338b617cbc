#!/usr/bin/env python3
"""pacing.py KNOBS ROUNDS PID...: the median CPU in ms/s a node, by kind of thread, under each setting of pacing.patch."""
import collections, pathlib, statistics, sys, time

settings, rounds, pids = sys.argv[1].split("/"), int(sys.argv[2]), sys.argv[3:]
KINDS = ("loop", "sync", "work")


def sample_at_start_of(slot):
    time.sleep(max(0, 2 * slot + 0.7 - time.time()))
    millis = collections.Counter()
    for pid in pids:
        for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
            try:
                millis[(task / "comm").read_text()[:4]] += int((task / "schedstat").read_text().split()[0]) / 1e6
            except OSError:
                pass  # The thread has ended.
    return millis


first = int((time.time() - 0.7) / 2) + 1
samples = [sample_at_start_of(first + i) for i in range(rounds * len(settings) + 1)]
for number, setting in enumerate(settings):
    spans = [i for i in range(len(samples) - 1) if (first + i) % len(settings) == number]
    medians = (statistics.median((samples[i + 1][k] - samples[i][k]) / 2 / len(pids) for i in spans) for k in KINDS)
    print(setting, *(f"{kind}={median:.0f}" for kind, median in zip(KINDS, medians)))
