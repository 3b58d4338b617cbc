about: The main query alone, on one trio at 400,000 rows a second. Give the nodes two cores between them.
warm_up: 25
duration: 60
cluster: {cities: [ams], java_options: -Xmx1g -XX:ActiveProcessorCount=2}
network: {emulated: false}
probes: {count: 400, rows_per_second: 400000, binary: true, naive_pct: 0, export_rows: 0, export_at: [10], churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}}
data: {prefixes: 120000}
routes: {feeds: 1}
consoles: {count: 3, sites: 1, queries_each: 1}
queries: {lanternet: [anomalies]}
expect: {checked_windows: 3}
