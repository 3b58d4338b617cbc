"""sum_steps.py LOG_DIRECTORY FROM UNTIL [VARIANTS]: when each step of the seal happened, in ms after the window's end."""
import collections
import glob
import os
import sys

events = collections.defaultdict(lambda: collections.defaultdict(list))
for path in glob.glob(sys.argv[1] + '/*'):
    node = os.path.basename(path)
    for line in open(path, errors='ignore'):
        if line.startswith('TRACE ') and line.endswith('\n'):
            _, window, micros, what, *value = line.split()
            events[node.rsplit('-', 1)[0], int(window)][what].append((int(micros) / 1000, node, *value))
start = min(window for (_, window), site in events.items() if site['take'])
variants = int(sys.argv[4]) if len(sys.argv) > 4 else 1


def steps(site):
    decided = sorted(at for at, _ in site['decided'])
    def times(what):
        return sorted(event[0] for event in site[what] if event[0] <= decided[-1])
    def lengths(what):
        return [int(event[2]) / 1000 for event in site[what] if times('take')[0] <= event[0] <= decided[-1]]
    return {'first batch taken': times('take')[0], 'last batch taken': times('take')[-1],
            'first judgement': times('judged')[0], 'first close': times('closed')[0], 'last close': times('closed')[-1],
            'first close told': times('told')[0], 'first seal': decided[0], 'last seal': decided[-1],
            'last batch to seal': decided[0] - times('take')[-1],
            'slowest receipt': max(int(event[2]) for event in site['receipt']) / 1000,
            'syncs a member': len(times('sync')) / 3, 'mean fdatasync': sum(lengths('force')) / len(lengths('force')),
            'rest a member': sum(lengths('rest')) / 3}


for variant in range(variants):
    rows, slowest = [], {}
    for (_, window), site in events.items():
        if window % variants != variant or not int(sys.argv[2]) <= window - start < int(sys.argv[3]):
            continue
        try:
            rows.append(steps(site))
        except (IndexError, ValueError, ZeroDivisionError):
            continue
        slowest[window] = max(slowest.get(window, rows[-1]), rows[-1], key=lambda row: row['first seal'])
    print(f'variant {variant}: {len(rows)} seals. p50, p90, p99, and p50 of each window\'s slowest site')
    for step in rows[0]:
        def at(share, among):
            return f'{sorted(row[step] for row in among)[int(share * len(among))]:7.1f}'
        print(f'  {step:18}', at(.5, rows), at(.9, rows), at(.99, rows), at(.5, slowest.values()))
