about: >
  The two machines that first run North America's stage keep crashing, and are down together twice. flaky-fixed.yaml
  replays the same history with no placer.
duration: 85
cluster: {cities: [ams, nyc, lon, chi]}
consoles: {sites: 2, queries_each: 1}
queries: {lanternet: [anomalies]}
steps:
  - {at: 0, do: braid, run: query explain anomalies, prints: 'north_america +1/1 +chi-1.*\n +north_america +1/1 +nyc-1'}
  - {at: 5.3, do: kill, nodes: nyc-1, lasting: 25}
  - {at: 20.6, do: kill, nodes: chi-1, lasting: 20}
  - {at: 52.1, do: kill, nodes: chi-1, lasting: 20}
  - {at: 61.8, do: kill, nodes: nyc-1, lasting: 12}
