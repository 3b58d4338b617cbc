about: What `braid build` records for the ahead-of-time cache. Stopping ams-1 makes its JVM write the recording.
warm_up: 0
duration: 24
drain: 5
cluster: {cities: [ams, nyc], java_options: -Xmx256m -XX:ActiveProcessorCount=2}
network: {conditions: [{between: [ams, nyc], loss_pct: 2}]}
probes: {count: 200, rows_per_second: 20000, hedge_ms: 20, export_rows: 1}
consoles: {count: 12, sites: 2}
steps:
  - {at: 10, do: pause, nodes: ams-2, lasting: 2}
  - {at: 21, do: restart, nodes: ams-1}
expect: {timed: false, checked_windows: 1}
