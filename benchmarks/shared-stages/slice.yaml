about: Fifty queries on a slice of the scale target. One site has five trios and half of the rows.
warm_up: 30
duration: 35
drain: 30
cluster: {cities: [ams, nyc, sin, syd, lon, sfo, tyo, akl, fra, chi, bom, per], probes_per_trio: 201}
probes: {count: 1920, rows_per_second: 480000, site_skew: 1.6, binary: true, naive_pct: 0, join_over: 10, export_rows: 1}
data: {prefixes: 2000000}
routes: {feeds: 4, rows_per_second: 2500, burst_rows_per_second: 2500}
consoles: {count: 256, sites: 4}
queries: {generated: 47}
expect: {checked_windows: 2}
