seed: 1
about: One trio that saves every batch and runs anomalies twice, under a load that rises by 30% every 12 s.
warm_up: 24
duration: 108
drain: 120
cluster: {sites: 1, java_options: -Xms2g -Xmx2g -XX:+AlwaysPreTouch -XX:ActiveProcessorCount=2}
network: {emulated: false}
probes:
  spread_ms: 250
  hedge_ms: 3000
  failover_ms: 5000
  churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}
  naive_pct: 0
  resend_pct: 0
  export_rows: 1
  ramp: {steps: 9, every: 12, factor: 1.3}
data: {prefixes: 120000}
routes: {feeds: 1, rows_per_second: 500, burst_every: 0}
consoles: {count: 1, sites: 1}
queries: {lanternet: [anomalies]}
expect: {timed: false, checked_windows: 5}
