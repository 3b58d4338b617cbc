about: >
  The load rises tenfold at once, over many prefixes. Europe's stage of anomalies outgrows its nodes' heaps before the placer
  would split it for heat. Windows may be late, but the query must go on, in slices.
warm_up: 15
duration: 120
cluster: {cities: [ams, lon, fra, mad], java_options: -Xmx224m -XX:ActiveProcessorCount=2}
probes:
  count: 80
  rows_per_second: 240000
  site_skew: 0
  binary: true
  naive_pct: 0
  ramp: {steps: 2, every: 20, factor: 10, by_rows: true}
data: {prefixes: 3000000, zipf: 0.5}
consoles: {count: 3, sites: 2, queries_each: 2}
queries: {lanternet: [anomalies, region_health]}
steps:
  - {at: 110, do: braid, run: query explain anomalies, prints: 'europe +8/8', never: 'europe +\d/[1-7]|catching up', within: 5}
expect: {timed: false, checked_windows: 130}
