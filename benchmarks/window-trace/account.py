#!/usr/bin/env python3
"""account.py LOGS CITIES.csv IDS [FROM_S TO_S] [-v]: walks back along each window's critical path, and sums it up."""
import collections
import csv
import glob
import math
import os
import re
import statistics
import sys

verbose = '-v' in sys.argv
logs, cities, ids, *period = [word for word in sys.argv[1:] if word != '-v']
events = collections.defaultdict(list)
for path in glob.glob(logs + '/**/*.log', recursive=True):
    node = re.search(r'[a-z]+-\d+', os.path.basename(path))
    for line in open(path, errors='replace') if node else []:
        words = line.rstrip().split('|')
        if len(words) == 6 and words[0] == 'TRACE' and words[3].split('/')[0] in ids.split(','):
            window = int(words[4])
            events[window].append((int(words[1]) / 1000 - (window + 1) * 1000, node[0], words[2], words[3], words[5]))
sites = {node[:-2] for window in events.values() for _, node, *_ in window}
places = {row['name']: (math.radians(float(row['latitude'])), math.radians(float(row['longitude'])))
          for row in csv.DictReader(open(cities)) if row['name'] in sites}
# Nobody finishes a window on the heels of a lagged input.
LAGGED = {int(word) for word in os.environ.get('LAGGED', '').split()}


def arc(one, other):
    (a, x), (b, y) = places[one], places[other]
    return math.acos(min(1, math.sin(a) * math.sin(b) + math.cos(a) * math.cos(b) * math.cos(x - y)))


FARTHEST = max(arc(one, other) for one in places for other in places)


def wire(one, other):
    return 0 if one[:-2] == other[:-2] else 10 + 140 * arc(one[:-2], other[:-2]) / FARTHEST


def stage(key):
    return int(key.split('/')[1])


def partition(key):
    """Without the query, since a shared job gives its last frames under its members' ids."""
    words = key.split('/', 6)
    return words[1:4] + words[6:]


def feeds(key, consumer):
    """Whether a stream has the consumer's keys. A node may run the same slice of two regions, which this can't tell apart."""
    return stage(key) < stage(consumer) and stage(key) not in LAGGED and key.split('/')[4:6] in (consumer.split('/')[2:4], ['0', '1'])


def walk(seen):
    def last(node, kind, before, test):
        return max(e for e in seen if e[1] == node and e[2] == kind and e[0] <= before and test(e[3]))

    final = max(stage(e[3]) for e in seen if e[2] == 'deliver')
    firsts = {}
    for e in sorted(seen):
        if e[2] == 'deliver' and stage(e[3]) == final:
            firsts.setdefault(e[1][:-2], []).append(e)
    # A console listens at two of a site's three nodes.
    at, node, _, key, sender = max(found[min(1, len(found) - 1)] for found in firsts.values())
    steps, route = {'total': at, 'wire': 0}, [node]
    while True:
        offered, _, _, _, size = min(e for e in seen if e[1:4] == (sender, 'offer', key))
        first = min(e[0] for e in seen if e[1:] in ((node, 'first', key, sender), (node, 'deliver', key, sender)))
        steps['wire'] += wire(sender, node)
        steps[f'transfer {stage(key)}'] = at - first
        steps[f'hop {stage(key)}'] = first - offered - wire(sender, node)
        route.append(f'{sender}({key.split("/", 2)[2]} {size})')
        node = sender
        same = lambda other, this=partition(key): partition(other) == this
        if any(e[2] == 'work' and same(e[3]) for e in seen):
            worked, sealed = last(node, 'work', offered, same)[0], last(node, 'sealed', offered, same)[0]
            steps.update({'sort+encode': offered - worked, 'read+scan': worked - sealed, 'seal': sealed})
            return dict(reversed(steps.items())), ' > '.join(reversed(route))
        began = last(node, 'finish', offered, same)[0]
        this = stage(key)
        steps[f'stage {this}'] = offered - began
        inputs = [e for e in seen if e[1:3] == (node, 'deliver') and e[0] <= began and feeds(e[3], key)]
        at, _, _, key, sender = max(inputs, key=lambda e: (stage(e[3]), e))
        steps[f'wait {this}'] = began - at


start = int(os.environ.get('START') or min(window for window, seen in events.items() if any(e[2] == 'deliver' for e in seen)))
begin, end = map(int, period or (30, 10_000))
accounts = []
for window in sorted(events):
    if not begin <= window - start < end:
        continue
    try:
        accounts.append((*walk(events[window]), window - start))
    except ValueError:
        continue
accounts.sort(key=lambda account: account[0]['total'])
for steps, route, second in accounts[-5:] if verbose else []:
    print(f'{second}:', *(f'{name}={ms:.0f}' for name, ms in steps.items() if abs(ms) >= 3), route)
print(f'{len(accounts)} windows from {start + begin} on, ms: median, mean, mean of the slowest tenth')
for name in accounts[0][0]:
    values = [steps.get(name, 0) for steps, *_ in accounts]
    print(f'{name:12}{statistics.median(values):8.1f}{statistics.mean(values):8.1f}'
          f'{statistics.mean(values[-max(1, len(values) // 10):]):8.1f}')
