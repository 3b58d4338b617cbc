about: Fifty queries on nine nodes, at about the target's share of rows for a node.
warm_up: 25
duration: 25
cluster: {cities: [ams, nyc, sin], java_options: -Xmx1500m -XX:ActiveProcessorCount=2}
probes: {count: 300, rows_per_second: 240000, naive_pct: 0, binary: true}
data: {prefixes: 2000000}
queries: {generated: 47}
expect: {checked_windows: 2}
