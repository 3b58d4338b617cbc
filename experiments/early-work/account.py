#!/usr/bin/env python3
"""account.py OUT_DIR [SKIP_S]: compares the turns of a lab run with take-turns.py. Times are ms after the window's end, at the last console node."""
import collections, glob, statistics, sys

TURNS = ['nothing early', 'fold', 'and guess', 'and send ahead', 'every guess misses']
out, skip = sys.argv[1], int((sys.argv[2:] or [45])[0])
events = collections.defaultdict(list)
for path in glob.glob(out + '/logs/*.log'):
    for line in open(path, errors='replace'):
        w = line.rstrip().split('|')
        if len(w) == 6 and w[0] == 'TRACE' and w[4].isdigit():
            events[int(w[4])].append((int(w[1]) / 1000 - (int(w[4]) + 1) * 1000, w[2], w[3], w[5], path))
done = sorted(window for window, seen in events.items() if any(e[1] == 'result' for e in seen))
rows, outcomes = collections.defaultdict(lambda: collections.defaultdict(list)), collections.defaultdict(collections.Counter)
for window in done[skip:-14]:
    seen = events[window]
    sealed = collections.defaultdict(list)
    for at, kind, what, _, _ in seen:
        if kind == 'sealed': sealed[what.split('/')[-1]].append(at)
    seal = max(min(times) for times in sealed.values())
    results = collections.defaultdict(float)
    for at, kind, what, turn, _ in seen:
        if kind == 'result': results[what], its = max(results[what], at), int(turn)
    key = ('a probe is awaited' if seal > 480 else 'none is', its)
    outcomes[key].update(f'{e[2]} {e[1]}' for e in seen if e[1] in ('hit', 'miss'))
    rows[key]['seal'].append(seal)
    rows[key]['the slowest query'].append(max(results.values()))
    rows[key]['  after the seal'].append(max(results.values()) - seal)
    for name in 'anomalies', 'worst_prefixes', 'region_health', 'q1':
        if name in results: rows[key][name + ' after the seal'].append(results[name] - seal)
    for stage in '012':
        guessed = [e[0] for e in seen if e[1] == 'guessed' and e[2].endswith('/' + stage)]
        if guessed: rows[key]['last guess of stage ' + stage].append(max(guessed))
for key in sorted(rows):
    print(f'{key[0]}, {TURNS[key[1]]}: {len(rows[key]["seal"])} windows', dict(outcomes[key]))
    for name, times in rows[key].items(): print(f'  {name:36} median {statistics.median(times):5.0f}  worst {max(times):5.0f}')
