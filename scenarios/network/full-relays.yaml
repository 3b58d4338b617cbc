about: >
  Europe sends more than two relays can carry, and is cut off from the Americas. The relays of the other regions, one a
  site, must turn flows away, and those must find room elsewhere.
extends: base.yaml
warm_up: 25
duration: 40
cluster: {cities: [ams, lon, nyc, sin, sao, for, bog, per, syd], nodes_per_site: 1, java_options: -Xmx1g -XX:ActiveProcessorCount=4}
probes: {rows_per_second: 150000, site_skew: 1.5, binary: true, naive_pct: 0, export_rows: 500000}
data: {prefixes: 2000000, zipf: 0.5}
queries: {lanternet: [region_health, worst_prefixes], generated: 10}
steps:
  - {at: 10.3, do: impair, lasting: 20, paths: {between: [europe, "north_america,south_america"], cut: true}}
  - {at: 20, do: braid, run: routes, prints: the direct path is silent}
phases:
  calm: {from: 0, until: 10}
  cut: {from: 10, until: 40, at_least: {refused_bytes: 1}, at_most: {route_changes: 4}}
expect: {checked_windows: 3}
