#!/usr/bin/env python3
"""sum.py LOGS [SPELLS [NODE_PATTERN]]: the mean node's events a second, over the last whole spells of 10 s but one."""
import collections
import glob
import re
import sys

logs, spells, pattern = (sys.argv[1:] + ['2', ''][len(sys.argv) - 2:])
rows = [(path, *line.rstrip().split('|')[1:])
        for path in glob.glob(logs + '/**/*.log', recursive=True) if re.search(pattern, path.split('/')[-1])
        for line in open(path, errors='replace') if line.startswith('TALLY|') and line.count('|') == 4]
chosen = sorted({row[1] for row in rows})[-int(spells) - 1:-1]
seconds = 10 * len(chosen) * len({row[0] for row in rows})
counts, nanos = collections.Counter(), collections.Counter()
for _, spell, label, count, time in rows:
    if spell in chosen:
        counts[label] += int(count) / seconds
        nanos[label] += int(time) / seconds
print(f'{"a second":>9}{"ms/s":>8}{"µs each":>8}')
for group in sorted({label.split()[0] for label in counts}):
    labels = sorted((label for label in counts if label.split()[0] == group), key=lambda label: (-nanos[label], -counts[label]))
    print(f'{sum(map(counts.get, labels)):9.1f}{sum(map(nanos.get, labels)) / 1e6:8.2f}        {group}')
    for label in labels:
        if len(labels) > 1 and (counts[label] >= 0.3 or nanos[label] >= 1e5):
            print(f'{counts[label]:9.1f}{nanos[label] / 1e6:8.2f}{nanos[label] / counts[label] / 1e3:8.0f}  {label[len(group):]}')
