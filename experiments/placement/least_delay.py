"""The least delay above the floor that any placement of a region's stage allows. See README.md."""
import csv
import itertools
import math
import sys


def kilometres(one, other):
    a, b = (math.radians(float(city["latitude"])) for city in (one, other))
    apart = math.radians(float(one["longitude"]) - float(other["longitude"]))
    return 6371 * math.acos(min(1, math.sin(a) * math.sin(b) + math.cos(a) * math.cos(b) * math.cos(apart)))


regions = {}
for city in csv.DictReader(open(sys.argv[1])):
    regions.setdefault(city["region"], []).append(city)
in_turn = [city for row in itertools.zip_longest(*regions.values()) for city in row if city]
sites = in_turn[: int(sys.argv[2])]
everywhere = range(len(sites))
consoles = range(int(sys.argv[3]))
farthest = max(kilometres(a, b) for a in sites for b in sites)
delay = [[0 if a is b else 10 + 140 * kilometres(a, b) / farthest for b in sites] for a in sites]
floor = max(delay[site][console] for site in everywhere for console in consoles)

print("region: at home with 2, 3, all replicas; anywhere with 2, 3, all")
for region in regions:
    home = [site for site in everywhere if sites[site]["region"] == region]
    gathered = [max(delay[source][site] for source in home) for site in everywhere]

    def worst(replicas):
        # A final replica doesn't read its own site.
        return max(min(gathered[site] + delay[site][console] for site in replicas if site != console) for console in consoles)

    best = [min(map(worst, itertools.combinations(allowed, count))) for allowed in (home, everywhere) for count in (2, 3, len(allowed))]
    print(region + ":", *(f"{millis - floor:+.0f}" for millis in best))
