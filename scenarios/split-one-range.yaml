about: >
  Europe's stage of anomalies goes from two slices to four, one key range at a time. While its slices differ in size, a node with
  one of the small ones dies. No window may be late.
warm_up: 25
duration: 60
cluster: {cities: [ams, lon, fra], java_options: -Xmx600m -XX:ActiveProcessorCount=2}
probes: {count: 30, rows_per_second: 150000, site_skew: 0, binary: true, naive_pct: 0, export_rows: 0}
data: {prefixes: 300000}
consoles: {count: 4, sites: 2, queries_each: 1}
queries: {lanternet: [anomalies]}
steps:
  - {at: 1, do: braid, run: query slice anomalies 2 --stage 2}
  - {at: 5, do: braid, run: query explain anomalies, never: 'europe +1/1|catching up', within: 15}
  - {at: 21, do: braid, run: query slice anomalies 4 --stage 2}
  - {at: 22, do: braid, run: query explain anomalies, prints: 'europe +[1-4]/4 +(?<host>\w+-\d)', within: 10}
  - {at: 27.3, do: kill, nodes: "${host}"}
  - {at: 35, do: braid, run: query explain anomalies, never: 'europe +[12]/2|${host}|catching up', within: 24}
expect: {on_time_pct: 100, checked_windows: 30}
