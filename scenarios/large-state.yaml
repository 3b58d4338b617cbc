about: >
  Each node has one core, and Europe's stage of anomalies holds over 150 MiB. The ocean has had a spell of queueing, as any has. The
  stage is split, and then a node with one of the new slices dies and is replaced. Both must end soon, and no window may take over 1.5 s.
warm_up: 30
duration: 70
seed: 1
cluster: {cities: [ams, lon, nyc], cores_per_node: 1, java_options: -Xms1g -Xmx3g}
probes: {count: 120, rows_per_second: 1800000, site_skew: 0.5, binary: true, naive_pct: 0, hedge_ms: 150, export_rows: 0, export_at: [12]}
data: {prefixes: 2000000}
routes: {feeds: 3, rows_per_second: 9600, burst_rows_per_second: 144000, burst_every: 60}
consoles: {count: 4, sites: 2, queries_each: 1}
queries: {lanternet: [anomalies]}
steps:
  - {at: 0, do: impair, paths: {between: [europe, north_america], mbit: 0.5, queue_ms: 200}, lasting: 2}
  - {at: 4, do: braid, run: query explain anomalies, prints: 'europe +1/1 .* (1[6-9]\d|[2-9]\d\d) MB'}
  - {at: 8, do: braid, run: query slice anomalies 2 --stage 2}
  - {at: 16, do: braid, run: query explain anomalies, never: 'europe +1/1|catching up', within: 20}
  - {at: 40, do: braid, run: query explain anomalies, prints: 'europe +2/2 +(?<host>\w+-\d)'}
  - {at: 44.3, do: kill, nodes: "${host}"}
  - {at: 50, do: braid, run: query explain anomalies, never: '${host}|catching up', within: 10}
phases:
  calm: {from: 3, until: 8}
  split: {from: 8, until: 44, at_most: {max_ms: 1500}}
  repair: {from: 44, until: 70, at_most: {max_ms: 1500}}
expect: {checked_windows: 1}
