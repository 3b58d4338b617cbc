about: >
  Both replicas of Europe's stage of anomalies freeze at once, at three moments of a second, and then both die. The stage
  reads a route feed an ocean away. No window may be late.
warm_up: 70
duration: 60
cluster: {cities: [ams, nyc, lon, fra], java_options: -Xms512m -Xmx1g -XX:ActiveProcessorCount=2}
probes: {count: 200, rows_per_second: 300000, site_skew: 0, binary: true, naive_pct: 0, export_rows: 0}
consoles: {count: 4, sites: 2, queries_each: 1}
queries: {lanternet: [anomalies]}
steps:
  - {at: 0, do: braid, run: query explain anomalies, prints: '(?s)europe +1/1 +(?<one>\w+-\d).*europe +1/1 +(?<other>\w+-\d)'}
  - {at: 5.0, do: pause, nodes: "${one},${other}", lasting: 2.8}
  - {at: 20.3, do: pause, nodes: "${one},${other}", lasting: 2.8}
  - {at: 35.7, do: pause, nodes: "${one},${other}", lasting: 2.8}
  - {at: 50.5, do: kill, nodes: "${one},${other}"}
phases:
  first: {from: 4, until: 19}
  second: {from: 19, until: 34}
  third: {from: 34, until: 49}
  deaths: {from: 49, until: 60}
expect: {on_time_pct: 100, checked_windows: 30}
