about: Lanternet today. It needs 180 processes, and is also meant for lab plan.
warm_up: 40
duration: 60
cluster: {sites: 60}
probes: {count: 4000, rows_per_second: 400000, naive_pct: 0, join_over: 25}
data: {prefixes: 120000}
routes: {feeds: 5, rows_per_second: 500, burst_rows_per_second: 7500}
consoles: {count: 200, sites: 12}
