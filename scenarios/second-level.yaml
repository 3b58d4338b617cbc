about: >
  At Lanternet's load, open_incidents reads the results of anomalies. Through single faults, 99% of its windows are on time, and it
  adds at most 300 ms and the longest one-way distance. The load is on 15 sites, so that one machine can run it.
extends: lanternet.yaml
duration: 110
cluster: {sites: 15, java_options: -Xmx768m -XX:ActiveProcessorCount=2}
probes: {count: 1000, binary: true}
consoles: {sites: 5, queries_each: 4}
queries: {lanternet: [anomalies, open_incidents, region_health, worst_prefixes]}
steps:
  - {at: 20.3, do: kill, nodes: ams-1, lasting: 8}
  - {at: 38.6, do: pause, nodes: nyc-2, lasting: 8}
  - {at: 56.1, do: kill, nodes: sin-3, lasting: 6, disk: empty}
  - {at: 74.4, do: impair, lasting: 10, paths: {between: [europe, north_america], cut: true}}
  - {at: 92.7, do: pause, nodes: ams-2, lasting: 8}
phases:
  calm: {from: 0, until: 20, query: anomalies}
  second_calm: {from: 0, until: 20, query: open_incidents, against: calm, at_most: {p99_rise_ms: 450}}
  faults: {from: 20, until: 110, query: anomalies}
  second_faults: {from: 20, until: 110, query: open_incidents, against: faults, at_most: {p99_rise_ms: 450}}
expect: {checked_windows: 100}
