about: >
  What `braid build` records for the ahead-of-time cache. The faults come first, since compiled code that meets a branch for the
  first time is thrown away, and the calm at the end lets the compilers catch up. ams-1 is recorded, and must serve from start
  to end, so many probes stay with one node. Stopping it makes its JVM write the recording. It lasts until rows have
  begun to leave the 30 s that `anomalies` looks back.
warm_up: 0
duration: 39
drain: 2
cluster: {cities: [ams, nyc, sin, lon], java_options: -Xmx256m -XX:ActiveProcessorCount=2}
network: {conditions: [{between: [ams, nyc], loss_pct: 2}]}
probes: {count: 240, spread_ms: 250, rows_per_second: 60000, site_skew: 2, binary_pct: 20, blind_pct: 30, naive_pct: 30, export_rows: 1}
data: {prefixes: 200000, zipf: 0.8}
queries: {generated: 10, leave_out_after: 2 s}
consoles: {count: 12, sites: 3}
steps:
  - {at: 3, do: kill, nodes: ams-3, lasting: 1}
  - {at: 7, do: pause, nodes: ams-1, lasting: 2}
  - {at: 11, do: pause, nodes: ams-2, lasting: 2}
  - {at: 13, do: impair, paths: {between: [ams, nyc], cut: true}, lasting: 3}
  - {at: 17, do: impair, paths: {between: [lon, "*"], cut: true}, lasting: 6}
  - {at: 37, do: restart, nodes: ams-1}
expect: {timed: false, checked_windows: 1, may_leave_out: [lon]}
