about: >
  Europe's stage of anomalies is split in two on busy nodes, and then a node with one of the new slices dies and is replaced.
  Both copy state, so no window may take over 1.5 s. Give the nodes three cores between them.
warm_up: 70
duration: 70
cluster: {cities: [ams, lon], java_options: -Xmx1g -XX:ActiveProcessorCount=2}
probes: {count: 100, rows_per_second: 1000000, site_skew: 0, binary: true, naive_pct: 0, export_rows: 0, export_at: [12]}
data: {prefixes: 300000}
consoles: {count: 4, sites: 2, queries_each: 1}
queries: {lanternet: [anomalies]}
steps:
  - {at: 8, do: braid, run: query explain anomalies, prints: 'europe +1/1'}
  - {at: 12, do: braid, run: query slice anomalies 2 --stage 2}
  - {at: 20, do: braid, run: query explain anomalies, never: 'europe +1/1|catching up', within: 20}
  - {at: 42, do: braid, run: query explain anomalies, prints: 'europe +2/2 +(?<host>\w+-\d)'}
  - {at: 46.3, do: kill, nodes: "${host}"}
  - {at: 54, do: braid, run: query explain anomalies, never: '${host}|catching up', within: 15}
phases:
  calm: {from: 0, until: 12}
  split: {from: 12, until: 42, at_most: {max_ms: 1500}}
  repair: {from: 46, until: 70, at_most: {max_ms: 1500}}
expect: {checked_windows: 5}
