about: >
  What `braid build` records for the ahead-of-time cache. It has faults, since compiled code that meets a branch for the
  first time is thrown away. ams-1 is recorded, and must serve from start to end: a recording JVM can take 20 s to restart,
  and would miss the load (journal/idle-cost.md). Stopping it makes its JVM write the recording.
warm_up: 0
duration: 26
drain: 5
cluster: {cities: [ams, nyc, sin], java_options: -Xmx256m -XX:ActiveProcessorCount=2}
network: {conditions: [{between: [ams, nyc], loss_pct: 2}]}
probes: {count: 240, rows_per_second: 24000, hedge_ms: 20, binary_pct: 30, blind_pct: 30, export_rows: 1}
consoles: {count: 12, sites: 3}
steps:
  - {at: 6, do: kill, nodes: ams-3, lasting: 1}
  - {at: 10, do: pause, nodes: ams-1, lasting: 3.5}
  - {at: 15, do: pause, nodes: ams-2, lasting: 2}
  - {at: 17, do: impair, paths: {between: [ams, nyc], cut: true}, lasting: 3}
  - {at: 23, do: restart, nodes: ams-1}
expect: {timed: false, checked_windows: 1}
