"""compare.py LOG_DIRECTORY FROM UNTIL: when each site first had its seals, over those seconds of the trace, by variant."""
import glob
import os
import sys

first = {}
for path in glob.glob(sys.argv[1] + '/*'):
    site = os.path.basename(path).rsplit('-', 1)[0]
    for line in open(path, errors='ignore'):
        if line.startswith('TRACE '):
            _, window, _, millis = line.split()
            first[site, int(window)] = min(float(millis), first.get((site, int(window)), float('inf')))
start = min(window for _, window in first)
for variant in range(5):
    delays = sorted(millis for (_, window), millis in first.items()
                    if window % 5 == variant and int(sys.argv[2]) <= window - start < int(sys.argv[3]))
    print(variant, len(delays), *(f'{delays[int(share * len(delays))]:.1f}' for share in (.5, .9, .99)))
