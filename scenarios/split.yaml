about: >
  The state of anomalies passes a sixth of the heap in two regions at once. Both are split before a replica runs out of
  room, and no window takes over 1.5 s.
duration: 100
cluster: {cities: [ams, nyc, lon, chi], java_options: -Xmx160m -XX:ActiveProcessorCount=2}
probes: {count: 40, rows_per_second: 130000, site_skew: 0, binary: true, naive_pct: 0, export_rows: 500000}
data: {prefixes: 600000, zipf: 0.6}
consoles: {count: 4, sites: 2, queries_each: 1}
queries: {lanternet: [anomalies]}
steps:
  - {at: 15, do: braid, run: query explain anomalies}
  - {at: 30, do: braid, run: query explain anomalies, never: '(europe|north_america) +1/1|catching up', within: 40}
  - {at: 90, do: braid, run: status, never: 'paused|stopped'}
phases:
  all: {from: 0, until: 100, at_most: {max_ms: 1500}}
expect: {on_time_pct: 100}
