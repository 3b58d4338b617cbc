about: >
  For benchmarks/limping, which gives each member of the trio a core and a link of its own, and makes some of them limp.
  The probes are those of a busy trio in half-at-peak.yaml. Scale their rows to 70% of what the trio holds.
warm_up: 25
duration: 60
drain: 20
cluster: {cities: [ams], java_options: -Xms1g -Xmx2g}
network: {emulated: false}
probes:
  count: 370
  rows_per_second: 1000000
  binary: true
  hedge_ms: 150
  naive_pct: 0
  join_over: 12
  export_rows: 100000
data: {prefixes: 120000}
routes: {feeds: 1, burst_every: 0}
consoles: {count: 6, sites: 1, shared: true}
expect: {checked_windows: 2}
