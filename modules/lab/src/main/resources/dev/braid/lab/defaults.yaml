about: ""
warm_up: 15
duration: 30
drain: 60
cluster:
  sites: 5
  cities: []
  nodes_per_site: 3
  cores_per_node: 0
  probes_per_trio: 1000000
  spare_nodes: []
  spare_sites: []
  ready_within: 180
  java_options: -Xmx384m -XX:ActiveProcessorCount=2
  settings: {}
network: {emulated: true, least_delay_ms: 10, most_delay_ms: 150, jitter_ms: 1, conditions: []}
probes:
  count: 200
  rows_per_second: 20000
  site_skew: 0.5
  batch_ms: 250
  spread_ms: 0
  join_over: 0
  binary: false
  binary_pct: 0
  shared: false
  hedge_ms: 50
  failover_ms: 500
  naive_pct: 10
  blind_pct: 0
  resend_pct: 1
  export_rows: 3000000
  export_at: []
  churn: {die_pct: 1, drop_out_pct: 2, join_pct: 1}
  groups: []
  surges: []
  ramp: {steps: 1, every: 0, factor: 1, by_rows: false}
data: {prefixes: 20000, zipf: 1, ipv6_pct: 25, loss_pct: 0.3, odd_pct: 0.2, anomaly_pct: 1}
routes: {feeds: 2, rows_per_second: 50, burst_rows_per_second: 750, burst_every: 20}
consoles: {count: 10, sites: 3, queries_each: 3, shared: false}
queries: {lanternet: [anomalies, region_health, worst_prefixes], generated: 0, run_time: [], scripts: {}, leave_out_after: "", waiting: []}
steps: []
phases: {}
expect:
  timed: true
  on_time_pct: 99
  on_time_except: []
  tolerance_ms: 400
  heap_growth_pct: 25
  checked_windows: 600
  may_leave_out: []
  seen: []
