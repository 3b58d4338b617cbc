about: The load of one of Lanternet's 180 nodes, on six. Probes send within 50 ms of the quarter second, and hedge blindly.
warm_up: 20
duration: 25
cluster: {cities: [ams, nyc]}
probes: {count: 134, spread_ms: 50, rows_per_second: 13400, naive_pct: 0, blind_pct: 100, export_rows: 1, churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}}
consoles: {count: 6, sites: 1}
expect: {timed: false, checked_windows: 2}
