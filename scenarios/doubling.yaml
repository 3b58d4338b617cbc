about: >
  All 50 queries on twelve nodes with one core each. The load doubles within a second, from one that takes over a quarter of their cores.
  No window may be late, whatever the placer does about it.
warm_up: 50
duration: 50
seed: 1
cluster: {cities: [ams, lon, fra, mad], cores_per_node: 1, java_options: -Xms1g -Xmx3g}
probes:
  count: 200
  rows_per_second: 1600000
  surges: [{at: 10, lasting: 40, factor: 2}]
  site_skew: 0
  binary: true
  naive_pct: 0
  hedge_ms: 150
  export_rows: 0
data: {prefixes: 2000000}
consoles: {count: 4, sites: 2, queries_each: 25}
queries: {generated: 47}
steps:
  - {at: 8, do: braid, run: query explain anomalies}
  - {at: 46, do: braid, run: query explain anomalies}
phases:
  before: {from: 0, until: 10, query: q1}
  doubled: {from: 10, until: 50, query: q1}
expect: {on_time_pct: 100, checked_windows: 1}
