about: >
  A surge fills the heaps, so the placer splits Europe's stage of anomalies. Five cool minutes after the slices' state has drained, they are
  merged into fewer. No window may take over 1.5 s.
duration: 480
cluster: {cities: [ams, lon], java_options: -Xmx160m -XX:ActiveProcessorCount=2}
probes:
  count: 20
  rows_per_second: 5000
  surges: [{at: 0, lasting: 50, factor: 13}]
  site_skew: 0
  binary: true
  naive_pct: 0
  export_rows: 500000
data: {prefixes: 600000, zipf: 0.6}
consoles: {count: 4, sites: 2, queries_each: 1}
queries: {lanternet: [anomalies]}
steps:
  - {at: 40, do: braid, run: query explain anomalies, never: 'europe +1/1|catching up', within: 20}
  - {at: 100, do: braid, run: query explain anomalies, prints: 'europe +1/(?<most>[23])', never: catching up, within: 10}
  - {at: 440, do: braid, run: query explain anomalies, never: 'europe +\d+/([${most}3-9]|\d\d)|catching up', within: 30}
phases:
  all: {from: 0, until: 480, at_most: {max_ms: 1500}}
expect: {on_time_pct: 100}
