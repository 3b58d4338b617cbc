about: >
  Lanternet with 180 nodes, where about five probes a second die, drop out or join, so that most windows wait for a dead one.
  One link or node fails at a time. It needs 32 cores.
warm_up: 30
duration: 82
cluster: {sites: 60}
probes: {count: 4000, rows_per_second: 400000, naive_pct: 0, join_over: 20, spread_ms: 250, churn: {die_pct: 3, drop_out_pct: 5.5, join_pct: 3}}
data: {prefixes: 400000, zipf: 0.8}
routes: {feeds: 5, rows_per_second: 500, burst_rows_per_second: 7500}
consoles: {count: 200, sites: 12}
steps:
  - {at: 8.4, do: impair, lasting: 12, paths: {between: [north_america, europe], cut: true}}
  - {at: 25.1, do: kill, nodes: ams-1, lasting: 12}
  - {at: 49.6, do: pause, nodes: nyc-2, lasting: 12}
  - {at: 68.9, do: impair, lasting: 8, paths: {between: [asia, north_america], one_way: true, cut: true}}
phases:
  calm: {from: 0, until: 8}
  faults: {from: 8, until: 80, at_most: {p99_ms: 750, max_ms: 1100}}
expect: {checked_windows: 5, seen: [missing_sources, dropped_packets]}
