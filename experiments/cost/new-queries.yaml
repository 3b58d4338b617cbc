about: One trio at Lanternet's whole load. One query starts now, and another 40 s in the past.
warm_up: 35
duration: 22
cluster: {sites: 1, java_options: -Xms512m -Xmx512m -XX:ActiveProcessorCount=2}
network: {emulated: false}
probes: {count: 400, rows_per_second: 400000, spread_ms: 250, export_rows: 1}
data: {prefixes: 120000}
routes: {feeds: 1, rows_per_second: 500, burst_every: 0}
consoles: {count: 1, sites: 1}
queries:
  run_time:
    - {name: fresh, versions: [q1], at: 4, from: 6, until: 22}
    - {name: past, versions: [q2], at: 11, from: -29, until: 22}
steps:
  - {at: 2, do: braid, run: query create fresh-1.sql}
  - {at: 10, do: braid, run: query create past-1.sql --from -45}
expect: {timed: false, checked_windows: 2}
