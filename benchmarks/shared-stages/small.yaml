about: Fifty queries on nine nodes, each with about the load of a node in slice.yaml.
warm_up: 15
duration: 50
drain: 10
cluster: {cities: [ams, lon, nyc], java_options: -Xms600m -Xmx1500m -XX:ActiveProcessorCount=1 -XX:+UseG1GC}
probes: {count: 340, rows_per_second: 85000, site_skew: 1.0, binary: true, naive_pct: 0, join_over: 5, export_rows: 1}
data: {prefixes: 2000000}
routes: {feeds: 1, rows_per_second: 440, burst_rows_per_second: 440}
consoles: {count: 30, sites: 1}
queries: {generated: 47}
expect: {checked_windows: 2}
