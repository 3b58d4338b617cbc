seed: 1
about: A trio on each of five continents, small enough for two cores.
warm_up: 5
duration: 3600
drain: 120
cluster:
  sites: 5
  ready_within: 300
  java_options: -Xmx256m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1
probes:
  count: 25
  rows_per_second: 2500
  batch_ms: 500
  hedge_ms: 250
  naive_pct: 0
  export_rows: 300000
  groups:
    - {within: ams, pct: 13, does: fall_silent, at: 10, lasting: 6}
    - {within: ams, pct: 13, does: die, at: 25}
    - {within: nyc, pct: 20, does: join, at: 18}
    - {within: sin, pct: 20, does: fall_silent, at: 40, lasting: 12}
data: {prefixes: 300, anomaly_pct: 2, loss_pct: 0.05, odd_pct: 0}
routes: {rows_per_second: 2, burst_rows_per_second: 30, burst_every: 45}
consoles: {count: 5, sites: 5}
expect: {timed: false, checked_windows: 120}
