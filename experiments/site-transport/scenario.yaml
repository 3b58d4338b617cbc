about: >
  For lab plan: one trio on three machines, whose query is so cheap that ingest is nearly all that they do. From outside, the
  machines lose 2% of what they send from 30 to 50 s, and one of the three is frozen from 60 to 66 s.
warm_up: 25
duration: 80
drain: 10
cluster: {sites: 1}
probes: {count: 200, rows_per_second: 400000, binary: true, spread_ms: 250, hedge_ms: 150, naive_pct: 0, join_over: 10, export_rows: 1, churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}}
data: {prefixes: 1000}
routes: {feeds: 1, rows_per_second: 10, burst_every: 0}
consoles: {count: 1, sites: 1, queries_each: 1}
queries: {lanternet: [anomalies]}
expect: {checked_windows: 1}
