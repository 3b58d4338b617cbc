about: The scale that Braid aims for, for lab plan. It needs 816 machines for nodes, and about 180 for load and consoles.
extends: lanternet.yaml
warm_up: 60
duration: 120
cluster: {sites: 250, probes_per_trio: 400, java_options: -Xmx3g}
probes: {count: 40000, rows_per_second: 20000000, site_skew: 0.62, binary: true, hedge_ms: 150, join_over: 40}
data: {prefixes: 2000000}
routes: {feeds: 25, rows_per_second: 20000, burst_rows_per_second: 300000, burst_every: 60}
consoles: {count: 5000, sites: 25}
queries: {generated: 47}
expect: {checked_windows: 3}
